# A sole founder served on from the folder of an earlier trial

Found by a tester of the cluster, run by a model.

**How it showed.** The first node of a grown cluster started on the folder of an earlier founding. It served a second history for good, with all links up. 0.4.0 stopped it.

**Cause.** [The test of the founding's time](bug-new-members-2-first-marked-as-second.md) also held back the older rule for a node that is alone and hears a grown group that it founded.

**Fix.** That rule applies whatever the times.

**Cost.** None.

**Test.** `SecondHistoryTest.aSoleFounderOnTheFolderOfAnEarlierTrialStops`.
