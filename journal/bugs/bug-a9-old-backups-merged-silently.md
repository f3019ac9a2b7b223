# Backups of 0.7.0 were merged though they might be related

**Found by** reading, by a model. The manual listed it as an assumption.

**How it showed.** A cluster had restored a backup on 0.6.0. Its own backup of 0.7.0 then passed for another fleet's, so a merge with the first kept ended objects and fences, with exit code 0.

**Cause.** Such a file does not say up to when its space may have taken in backups without a trace, and the command read that as never.

**Fix.** It now reads it as always, so the file needs `--merge` like one of 0.6.0. The same holds for a target whose export does not say.
A space that had fences but no object when it left 0.6.0 has no trace of that time. So if the file's fleet has one, the space's older fences that the file lacks are named. Both need no new level.

A cluster that migrates straight from 0.6.0 needs no object either: a table that has fences notes the time when its replay goes from a step below level 6 to level 8. Only exports use that, since a copy whose checkpoint is at the very last old step cannot know it, and one of the 64 tables is enough.

**What no fix can do.** If both clusters left 0.6.0 for 0.7.0 or 0.8.0, and neither had an object then, nothing stored tells a restored fence from one that was put. It stays, as the space's own.
An edition keeps its row without anything that later levels added, every release stamps checkpoints with format 5, and the old steps leave the log. So such a folder equals that of a cluster which began on 0.7.0 and put the fence itself. To name both would fail every restore into any upgraded space that has a fence of its own.

**Cost.** Two fleets' backups of 0.7.0 need `--merge`, which [journal 725](../725-backups-that-do-not-tell-their-past.md) had avoided.

**Tests.** `OldBackupsTest.soAreThoseOfTheReleaseAfterIt` and `aSpaceThatHadOnlyFencesNamesThoseThatAnOldFleetsBackupLacks`, and `BackupsAfterRecoveryTest.fencesWithoutObjectsAreInDoubtIfTheyHaveMigrated`.
