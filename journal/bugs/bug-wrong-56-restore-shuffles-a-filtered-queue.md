# A restore shuffled the queue of a fence with a filter

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The fleet already reported to a new cluster, without its tags. The restore brought those, and all taxis entered their rank at that moment, in another order, and dwelt again.

**Cause.** A backup could date only visits that existed, or that came with its report. These began by its tags, after it had been asked.

**Fix.** From level 8 on, an object that is inside after a restore's write gets the backup's visit. It costs nothing.

**Test.** `RestoredBackupsTest.aBackupDatesTheVisitThatItsTagsBeginUnderANewerReport`.
