# Once the seeds were gone, a node never rejoined

Found by the independent tests of the operator's tools, of storage and of earlier leads, run by models.

**How it showed.** The founders were drained and taken out. Another node rebooted, and was still out a minute later, with no problem in `status`.
A node that came 25 s late to an upgrade waited in its gate for good, although one seed served.

**Cause.** After a restart a node knew only its seeds, and the leader stopped calling a removed node after 10 s. The gate wanted an answer from most seeds.

**Fix.** Each member keeps the voters' names in the file `agent/voters`. The leader also calls each lost node every 5 s, for the ten minutes
that it lists it. An empty node ignores that call: the first version let it join, and a tester showed that a cluster then swallowed a new one
that was being set up at the lost address. The gate opens for [any running member of its own cluster](bug-other-1-converts-alone.md).

**What is left.** A node that knows of no running member, and is empty or away for over ten minutes, needs new `--seeds`. Nobody has its address, and it has nobody's.

**Cost.** One small file, written when the voters change.

**Test.** `ManagerTest.aNodeRejoinsOnceTheSeedsAreGone`, `UpgradeGateTest`.
