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

**Cost.** More checkpoints while fences change. Backups lack buried deletions, so a restored cluster does not keep their late puts out.

**Tests.** `RoomForFencesTest.aFenceForEachRideNeverFillsTheMemory` was expected to fail until then. `DeletedFencesTest` has late puts, restores and restarts.
