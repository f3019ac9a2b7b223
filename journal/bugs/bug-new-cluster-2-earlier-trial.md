# The folders of an earlier trial stopped the real cluster

Found by a tester of the cluster, run by a model. The stop is fixed. That the trial's folders serve ended with [founding on the operator's word](../335-founding-on-the-operators-word.md).

**How it showed.** A cluster had moved off its three seeds, which then started on the folders of an earlier trial, and served that trial's data. When one got its real
folder back, it stopped the real cluster's voters as a second cluster.

**Cause.** [Of two live clusters of the same seeds, the earlier counts](bug-wrong-10-second-history.md), and one seed's verdict spreads to all voters.

**Fix.** All seeds are empty at a founding. So a group that has most of its votes on its founders' first seats cannot have run during a later one, and is only back on old folders.
It stops nobody now. To let only a seated seed spread the verdict was considered: it would have marked the seed's real folder all the same, and spared a second cluster whose votes have moved.

**Cost.** If the earlier one is the real one, and the later has a leader without the seeds, the later must be stopped by hand.

**What is left, and why.** The seeds serve the trial while they are on its folders. Take a cluster whose nodes all came up empty once, and whose seeds get their real folders back first.
They too are an earlier group on its founders' seats, and hear a later one that has moved off them. There they must go on, and they have the same inputs.

**Tests.** `SecondHistoryTest.seedsOnTheFoldersOfAnEarlierTrialDoNotStopTheRealCluster`. `LimitsTest` is expected to fail for the rest.
