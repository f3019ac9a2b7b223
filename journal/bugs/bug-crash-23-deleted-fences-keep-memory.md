# crash-23: deleted and moved fences kept their memory

**Found by** the independent tests of stress, spaces and fences, run by a model, on real processes.

**How it showed.** With a fence for each ride, a cluster without any fence ended up full. Moving 1,000 fences filled every heap.

**Cause.** A deletion stayed a whole edition for 30 days. A replaced edition stayed until every table had a checkpoint, and those went by the log's bytes, of which a put takes a fifteenth of its weight. A put that added no weight was never refused.

**Fix.** Outdated editions make checkpoints due, at every level. From level 6 on:

- A full cluster refuses every put.
- Deletions with names may weigh as much as two tables. Older ones become `Graves` of 16 bytes each. A lot of those is an edition itself, so files, repairs and recoveries needed no new code.
- Graves may weigh as much as four tables. The oldest then go, but none within an hour. The catalog notes up to when, and names the fences of an older backup in place of reviving them.

`Catalog.named` had relied on the 30 days: a table that replays must still find a fence whose deletion has lost its name.

**What no fix can do.** A put carries no time, so a late put of a deleted name is the same row as the first put of a new one. To keep all out takes some bits for each name for ever, and 30 days of 50 a second take 2 GB as graves.
At that rate a deletion now lasts about five hours for each GB of heap.

**Cost.** More checkpoints while fences change.

**Tests.** `RoomForFencesTest.aFenceForEachRideNeverFillsTheMemory` was expected to fail until then. `DeletedFencesTest` has late puts, restores and restarts.

## What broke this fix

**Found by** the independent test of the fixes for restores, run by a model, on real processes.

**How it showed.** After a restore, a late put revived a fence that had been deleted a minute before. Of four backups in order, the last one's fence was left out.

**Cause.** Backups lacked graves, whose hashes covered the space's number and so fitted no other space. A lot with deletions from several backups noted none, and passed for the cluster's own.

**Fix.** A lot now has a plot for each space and source, with hashes of plain names. Exports carry the plots, and a restore takes each in whole, with its age, unless the space has it already.
Merging them name by name would take a search of all lots for each grave. So a name may have several deletions from backups, and a change must outrank all that came since the space's own last one.
Graves end no live fence. The command looks those up in the file's graves, and sends them as ordinary deletions.

**Cost.** 16 bytes of a backup for each grave. A smaller cluster forgets the graves over an hour old that exceed its share, as it would its own.

**Tests.** `DeletedFencesTest.aBackupHasEveryDeletionThatStillCounts` was expected to fail until then. Its neighbours and `RestoresTest.gravesPassThroughFurtherBackupsAndIntoOtherSpaces` have the rest.
