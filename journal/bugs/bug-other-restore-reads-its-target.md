# Two regressions from having each restore read its target

**Found by** the independent test of restores and fences, run by a model, on real processes beside 0.7.0. Neither was released.

## A restore failed beside two backups

**How it showed.** While two backups of one space were read slowly, a restore into another space gave up after 30 s. Release 0.7.0 took it at once.

**Cause.** A node serves two exports at a time. Each restore now began with one, and took that refusal for a failure.

**Fix.** A restore waits for its turn, and says so. One of a space's own backup makes no export for `Holdings`, since nothing there can cast doubt on it.
The refusal is told by its words. It shares its code with an outage, which must still end the command, and nodes of 0.7.0 give it too.

**What stays.** Another space's backup still needs an export. To spare it, `status` would have to tell each space's time of unnoted restores.
Restoring 100 objects into one node with a million took 37 to 41 s, and 18 to 20 s with the command of 0.7.0 (three runs each in turn, on four cores of an overloaded machine).

**Test.** `HoldingsTest`.

## A restore named a whole live fleet

**How it showed.** A cluster that began on 0.6.0 took another fleet's backup. The command named all its own 1,101 objects as perhaps ended, and exited with 1. Each had reported since the upgrade. It would have done so for ever.

**Cause.** It compared an object's report with the backup's snapshot, but not with the time up to which the space may have taken in unnoted backups.

**Fix.** It names only reports up to that time. A restored report is never dated after its restore, so none is missed. Marks have no such date, so marked objects are still named.

**Test.** `OldBackupsTest.itNamesNoObjectThatHasReportedSinceThen`.

## What cannot be mended

A backup of 0.7.0 whose fleet counts `seq` by the clock has the very fields of one of 0.6.0, as a dump of both showed. Ids that two files share or lack prove nothing, since a fleet may take new ids for each trip. So only the operator can say that two such files are unrelated, and `--merge` stays.

## Open: a quiet shard's late first write (K63)

A table takes its first row of level 6 or later for the time of the upgrade. In a small cluster a shard can sleep for long, and its first write then casts doubt on all spaces, even new ones. That errs towards a refusal.
To doubt only the spaces that have ids there would miss those that had only fences. The cure is to note the first *step* of level 7, in a way that all copies are proved to share.
