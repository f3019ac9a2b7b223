# One seed's clock made the second cluster the first

A lead of a tester of the cluster, run by a model.

**How it showed.** Three emptied seeds founded a second cluster out of the first one's reach, while the first seed's clock was a month behind. Both clusters served on after they had met.

**Cause.** [A cluster with the earlier founding is not stopped](bug-new-members-2-first-marked-as-second.md), and that time came from one clock.

**Fix.** The founding is dated by the seeds' median clock, as snapshots are by the voters'.

**Cost.** One field in a message. With most of the seeds' clocks behind, it still happens.

**Test.** `SecondHistoryTest.oneSeedWhoseClockIsBehindDoesNotMakeTheSecondClusterTheFirst`.
