# Three wrong visits after a later backup

**Found by** the independent test of the fixes of [K160](bug-k160-later-backup-drops-an-expired-member.md) and K139, run by a model, on real processes. The first and third came with those fixes.

| How it showed | Cause |
|---|---|
| A fleet reported to two clusters, and a taxi expired and left a queue at both. A backup from during its wait made it enter and leave again. | Any visit from after the shared backup counted as news, though the table had judged the same report itself. |
| A queue's `leaveAfterSeconds` grew while a taxi waited. A standby, whose shorter wait had run out, did not take that member from the later backup, nor name it. | Neither the report nor the visit was new. Only the fence was. |
| Cars that were claimed and released while a restore brought a new version of their queue went to its front. | The claim's leave counted, the release's enter waited for the restore, and that began the backup's old visit again. |

**Fix.** An expired object begins a backup's visit only if the restore brings its cause: the report, labels that make it pass the filter, or a new version of the fence. A report that came here already expired counts as not judged. And a release enters a fence that the table knew before, just as the claim has left it, without waiting for the restore.

A first try took a new version for the sign of a new report. Seed 56 of `MovingFleetTest` showed that the next car with an id can have the same one, so the place and the expiry count too.

A second took any new version of the fence for one that waits longer, so a standby repeated visits after a change of shape. An edition now stores which backup last lengthened its wait, since tables drop the earlier edition at different times.

A second independent test broke the first fix of the queue. That had guessed afterwards which visits a claim had ended, from their age and the car's place. It took a wait that had run out for a claim, and missed cars that had joined the queue in both clusters. The same test found the report that came expired.

**What is left of K139.** A release can still enter a fence that the backup has moved onto the car's outdated place. Avoiding both that and the wrong place in the queue takes a stored note for each such car, which was not built.

**What is left (K173).** A visit from after the shared backup is taken if the fence has a new version, since that may be its cause. If the table has judged the same report itself, and the wait has run out, that visit is repeated. The backup does not say which version began it.

**Cost.** An edition stores one more number. The speed of a restore was not timed.

**Tests.** In `RestoredBackupsTest`: `andNotIfThatWaitHasRunOutHereAfterTheSameReport`, `norIfOnlyTheFencesShapeHasChanged`, `butAgainIfTheBackupsFenceWaitsLonger` and `aCarThatIsClaimedAndReleasedMeanwhileGoesToTheEndOfItsQueue`. Also `butItBeginsIfThatReportCameHereAfterItsExpiry`, `aVisitThatAMovedFenceHasKeptKeepsItsPlace` and `soDoesOneThatHasJoinedItInBothClusters`. All but `norIfOnly…` were seen to fail before. Both testers' six scripts pass.
