# A later backup did not end a visit

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** After two backups in order, a taxi that had left a rank with `leaveAfterSeconds` was still first in its queue, and kept that place when it returned. And the backup of a restored space gave idle objects' visits the time of the restore.

**Cause.** A restore looked only at the visits that the backup has, so one that it lacks began its wait anew. And an object that nobody had written counted as known, though fences begin and end visits without a write.

**Fix.** From level 6 on, a later backup ends the waiting visits that it lacks, with a `leave`. A backup that descends from all of an object's others decides its visits, even if the rest of the object is known. It cost nothing.

**What is left.** An object with over 2,048 visits is restored by several writes, and none of them shows what the backup lacks. Its ended visits still last one more wait.

**Tests.** `RestoredBackupsTest.aLaterBackupEndsAVisitWhoseWaitHadRunOut` and `aRestoredSpacesBackupsDateTheVisitsOfObjectsThatNeverReportedThere` failed without the fix. `soItDoesAmongVeryManyVisits` is expected to fail.

## What broke this fix

The independent test of this fix, run by a model, found that it ended live waits: at a fence that only the target has, and for a taxi that had reported since a `recover`.
Now the object must still have the backup's report, and the fence or the visit must be from a backup, unless that is the space's own. Where that cannot be told, the wait runs its course, as at a fence that both spaces have put themselves. That case had passed, and is now expected to fail. A flag on each visit would tell, but its word has no bit left.

It also found that a visit which a release had begun got the time of the restore. Such a visit now begins as the backup says. `RestoredBackupsTest` has all three cases, which failed before.

## The last two cases

**Cause.** One write of a restore shows neither which fences its backup had, nor the visits in the object's other writes.

**Fix.** The command knows both. If the file has fences with a wait, it reads the target's visits to those that both have alike, and each write names the ones that the file lacks (`EndedVisits`). From level 7 on a table ends those waits, under the same conditions as before.

**Rejected.** To note on each edition which backups had it, and to flag visits between an object's writes, would be two new stored states, and an interrupted restore would leave the flags behind.

**Cost.** Such a restore exports its target once more. Before `starling upgrade` these waits still run their course.

**Tests.** The three `soItDoes` cases of `RestoredBackupsTest`, and `RestoresTest.aLaterBackupEndsAWaitAtAFenceThatBothClustersHavePut` with the command's part.
