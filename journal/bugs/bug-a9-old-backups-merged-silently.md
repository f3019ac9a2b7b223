# Backups of 0.7.0 were merged though they might be related

**Found by** reading, by a model. The manual listed it as an assumption.

**How it showed.** A cluster had restored a backup on 0.6.0. Its own backup of 0.7.0 then passed for another fleet's, so a merge with the first kept ended objects and fences, with exit code 0.

**Cause.** Such a file does not say up to when its space may have taken in backups without a trace, and the command read that as never.

**Fix.** It now reads it as always, so the file needs `--merge` like one of 0.6.0. The same holds for a target whose export does not say.
A space that had fences but no object when it left 0.6.0 has no trace of that time. So if the file's fleet has one, the space's older fences that the file lacks are named. Both need no new level.

**What no fix can do.** If neither cluster had an object when it left 0.6.0, nothing stored tells a restored fence from one that was put. It stays, as the space's own.

**Cost.** Two fleets' backups of 0.7.0 need `--merge`, which [journal 725](../725-backups-that-do-not-tell-their-past.md) had avoided.

**Tests.** `OldBackupsTest.soAreThoseOfTheReleaseAfterIt` and `aSpaceThatHadOnlyFencesNamesThoseThatAnOldFleetsBackupLacks`.
