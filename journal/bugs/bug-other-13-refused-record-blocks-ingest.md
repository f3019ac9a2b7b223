# other-13, `ingest`: a record that is refused for memory holds up the topic

**Found by** reading the journal of the Kafka command. **It is still open.**

**How it shows.** While the cluster has no memory for a new id or set of tags, one such record stops `ingest` 16 MiB later. It
exits after four minutes, and every later run stops at the same record, although plain reports would apply.

**Cause.** An offset is committed only once all before it are done, and what waits is held in memory.

**Weighed, and not built.**

| Way | Why not |
|---|---|
| Set the record aside | Its object's next report then supersedes it, and a busy car is shown as free: [wrong-6](bug-wrong-6-retries-out-of-order.md) again. |
| Read on, and hold only that object's records | They grow without bound, the offset still cannot be committed, and each restart reads everything since. It only puts the stop off. |
| Count only the batches that are still open | The client settles a call as a whole, so each later record of that object keeps its batch open. It would pass the test, whose object reports once, and a real feed would still stop. |
| Stop only that partition | New ids fall into all partitions. |

A real fix needs a second, durable queue for the objects that wait, which is a feature. Nothing is lost meanwhile, and results
are now [marked stale](bug-wrong-12-backlog-looks-fresh.md).

**Test.** `IngestFaultsIT.otherObjectsReportsGoOnWhileOneIsRefusedForMemory`, which is expected to fail.
