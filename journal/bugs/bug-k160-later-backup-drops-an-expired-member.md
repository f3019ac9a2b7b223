# A later backup dropped a member whose report had expired

**Found by** the independent test of restores, run by a model, on real processes.

**How it showed.** A taxi joined a queue with `leaveAfterSeconds`, and fell silent. A standby that knew its id from an earlier backup took the later one, and lacked that member, with no event and no name.

**Cause.** For an id that the table knows, a backup's visit begins with an event, and that way asked for a present object. Only a new id could be an expired member.

**Fix.** From level 8 on, an expired object begins such a visit if it has the backup's report, and the visit or that report is newer than the backups that both sides share. It gets the rest of its wait, as a new id does.
Without that condition, each further backup would begin the visit again after its wait had run out here.

The random histories had no reports that expire. With them they found the same mistake elsewhere: an expired member that a returning backup lacked, or had without a report, was kept and not named, since only present objects counted. Members now count wherever a restore asks whether callers see an object. The second case took 330 seeds.
Seed 427 found that a present car passed for an expired earlier one with its id, version and place, and so stayed absent. It is now named.

**Cost.** None outside restores.

**Tests.** `RestoredBackupsTest.aLaterBackupBringsAMemberWhoseReportHasExpiredWithinItsWait`, which was expected to fail, `itGetsTheRestOfThatWaitOnce`, `suchAMemberIsNamedIfAReturningBackupLacksIt`, `theNextCarWithAnIdIsNamed…`, and `MovingFleetTest` with reports that expire.
