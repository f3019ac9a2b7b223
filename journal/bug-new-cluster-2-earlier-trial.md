# The folders of an earlier trial stop the real cluster

Found by a tester of the cluster, run by a model. Open: no fix has been tried.

**How it shows.** A cluster has moved off its three seeds, which then start on the folders of an earlier trial, and serve that trial's data. When one gets its real
folder back, it stops the real cluster's voters as a second cluster. No data is lost unless their folders are emptied.

**Cause.** [Of two live clusters of the same seeds, the earlier counts](bug-wrong-10-second-history.md), and one seed's verdict spreads to all voters.

**A fix to try.** Only a seed that has a seat, or has not been drained, spreads it.

**Test.** `LimitsTest`, expected to fail.
