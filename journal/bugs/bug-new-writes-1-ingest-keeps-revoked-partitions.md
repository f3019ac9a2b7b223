# writes-1: `ingest` keeps partitions that it has given up

**Found by** an independent test of the fixes to the write path, run by a model. The fix of wrong-11 caused it.

**How it showed.** Under `group.protocol=consumer`, a second process made all results stale for good, and the group's offsets went back.

**Cause.** With that protocol `consumer.assignment()` shrinks some polls after the listener is told. `Reader` placed the revoked
partitions again, and counted and committed them from then on.

**Fix.** `Reader` keeps its own set, by the listener's calls.

**Cost.** None.

**Tests.** `ReaderTest.aRevokedPartitionIsNotTakenBackThoughTheConsumerStillListsIt`. With a real broker the bug needs luck:
`IngestFaultsIT.forgetsThePartitionsThatItGivesUpUnderTheNewerProtocol`.
