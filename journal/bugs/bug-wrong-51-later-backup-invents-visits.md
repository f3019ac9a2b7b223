# A later backup invented visits

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** Cars had left a square before a fence was put there. A cluster that had their earlier backup, and got the later one, recorded an `enter` for each. With `leaveAfterSeconds` they stayed members.

**Cause.** A restore puts its fences first, so that visits find them. They met the places that it was about to replace.

**Fix.** From level 8 on, a fence from a backup neither takes in nor lets go an object whose report is older than that backup. The object is judged when the restore writes it, or else in the restore's last pass.
That pass now runs even if the file has invalid entries. An object with the backup's report also gets the visits that wait to leave.

**Rejected.** Objects first: then the old fences meet the new places, which is as wrong. To delete changed fences meanwhile would end the visits that go on. To have the last pass meet all fences anew, as after a recovery, would let expired objects enter again.

A first version lost a member that met the fence's new channel only after the last pass. That pass now also takes the objects that are behind, and `aMemberThatMeetsABackupsNewChannelOnlyAfterTheRestoreStaysAMember` has the case.

The independent try of the fix found worse. A member that awaited the restore outside its fence never met that fence's next edition, since those are found by place. It got no leave, and once the catalog had forgotten a deletion, its next report ended every node.
Such a visit now follows its fence, as one that waits to leave does (`aMemberThatABackupsFenceHasLeftMeetsItsNextChange…`, which failed before).
It also found two false events. Such a member got the new edition's dwell while it was outside, and a move back began a waiting visit again that had ended at home. Now a dwell needs the object inside, and a waiting visit is begun only if it is newer than the backups that both sides share.
`aMemberThatAwaitsARestoreDwells…` and `aMoveBackDoesNotRepeatAVisit…` failed before.
And a member that waited to leave the old fence was dropped although the backup's fence held it. The last pass now judges it too (`aMemberThatWaitsToLeaveStays…`, which failed before).

**Cost.** The last pass looks up each object's fences. If a restore is interrupted and never repeated, the objects that it did not reach meet its fences only at their next write.
A mark during the restore judges its object at the place that the cluster then has. Where a backup changes a fence's channel, an idle member that the file lacks enters anew, and loses its place in the order.

**Tests.** `RestoredBackupsTest.aBackupsFenceMeetsOnlyThePlacesThatItsRestoreLeaves`, `RestoresTest.aFileWithABadObjectStillHasItsFencesMeetTheSpacesOwn`, and `MovingFleetTest`, which checks members, their times and every event of a restore.
