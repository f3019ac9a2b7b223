# K51: one record without room holds up its topic

**Found by** a model's reading of the journal. **It is open.**

**How it shows.** With full memory or `maxIds`, `ingest` stops 16 MiB after a record with a new id. Results turn stale, it exits after four minutes, and nothing is lost.

**Cause.** A batch is done only when all its records are, and only so many can be under way.

**Tried.** Parking such records was built, lost data and gave late results as fresh, and was undone. [1341](../1341-ingest-parks-records-without-room.md) has it all.

**Cost.** None, since nothing of it is left.

**Test.** `IngestRefusalsIT.otherObjectsReportsGoOnWhileOneIsRefusedForMemory` is expected to fail.
