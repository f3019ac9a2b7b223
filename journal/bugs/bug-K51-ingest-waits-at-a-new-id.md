# K51: one record without room held up its topic

**Found by** a model's reading of the journal.

**How it showed.** With full memory or `maxIds`, `ingest` stopped 16 MiB after a record with a new id. All results turned stale, and it exited after four minutes.

**Cause.** A batch was done only when all its records were, and only so many could be under way.

**Fix.** Such records are parked, and the others go on. [1341](../1341-ingest-parks-records-without-room.md) has the design.

**Cost.** The offsets stay behind, so a restart fetches everything again since the first parked record. Parked records take up to a quarter of the heap.

**What is left.** It stops reading at the limits that 1341 lists. And results are stale while reports wait behind a present object's refused tags, which happens past 140% of the memory. To let them pass would make those tags too late.
`ParkedTest.readingGoesOnPastAnyNumberOfObjects` is expected to fail.

**Tests.** `IngestRefusalsIT.otherObjectsReportsGoOnWhileOneIsRefusedForMemory`, which was expected to fail, `IngestLimitsIT.anIdWithoutRoomHoldsUpNoOtherAndLosesNothingThroughARestart`, and `ParkedTest`.
