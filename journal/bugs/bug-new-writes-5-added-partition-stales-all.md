# writes-5: an added partition makes all results stale for minutes

**Found by** an independent test of the fixes to writes and `ingest`, run by a model. The fix of wrong-12 made it show.

**How it showed.** A minute after a topic had grown from two partitions to three, a third of the records were unread, and all results
were stale. 0.4.0 left the same records unread, and marked nothing.

**Cause.** `Lag` learnt of the partition at once, but Kafka's consumer renews its metadata only every five minutes.

**Fix.** `metadata.max.age.ms` is one second, unless the user sets it.

**Cost.** One more small request a second to the brokers.

**Test.** `IngestFaultsIT.readsAnAddedPartitionSoon`.
