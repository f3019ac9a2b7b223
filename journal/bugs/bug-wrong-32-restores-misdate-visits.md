# A restore gave visits the start of one that had ended

**Found by** the independent test of the operator's tools, run by a model, on real processes.

**How it showed.** After two backups in order, a taxi that had left its rank and come back was still at the head of the queue. And a cluster's own backup gave a visit that an enlarged fence had begun the start of an earlier one, which was billed already. Both exited with 0.

**Cause.** A restore could only move a start backwards, and did so for every visit that a fence or a first report had begun, whatever the backup.

**Fix.** From level 6 on, visits go by how the backup stands to the object, like its other parts (`Testimony`).

- A later backup, or one from a time that `recover` has lost, ends an earlier visit and begins its own, with both events. The `leave` has the time of that `enter`, since no backup has the true one.
- Only a backup with news moves a start backwards, and not that of a later object with the same id.
- A visit that began when a caller changed its fence has a known start, like one that a move began.

**Cost.** None.

**Tests.** `RestoredBackupsTest.aLaterBackupsVisitReplacesOneThatHasEnded`, `aSpacesOwnBackupDoesNotBackdateALaterVisit` and `noBackupBackdatesAVisitWhoseStartTheSpaceHasSeen` failed without the fix.

## What broke this fix

The independent test of this fix, run by a model, found two more cases after backups in order. A visit whose object had just moved out under `leaveAfterSeconds` was not taken from the later one. And a visit whose fence had changed its channel began at the time of the restore.
Both now follow the backup, and `RestoredBackupsTest` has them.
