# A move back revived the marks of a removed driver

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A driver was marked before his first report. The second cluster removed him, and his id was used again. After the move back the new driver had the old one's mark and rating, with exit code 0.

**Cause.** `MarkJoin.outlast` kept the cluster's own marks through a backup's removal, and called that a dispute only if they had come after a report.

**Fix.** The rule of [journal 1120](../1120-a-restore-needs-proofs.md). A cluster that has not marked since takes the backup's state, and any other names the driver.
The same mistake kept objects that the second cluster had removed and forgotten. Those are now ended or named, and the command names them at level 7 too.

**Tests.** `RestoredBackupsTest.whatHasEndedElsewhereEndsAtHomeOrIsNamed`, `RestoresTest.aMoveBackNamesAnObjectThatItLacksAndCannotProveEnded` and `MovingFleetTest`.
Two tests of `RestoredExpiriesTest` expected a name where the expiry is now simply taken. They now mark something at home first, and a new one has the idle case.
