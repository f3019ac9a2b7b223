# apps-3: `ingest` commits past records that compaction has deleted

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** While `ingest` was down, 200 cars became busy and then reported without tags. Compaction kept only the last reports.
`ingest` exited with 0, and all 200 were answered as free.

**Cause.** The fix of wrong-11 saw a gap only at the log's start. A consumer passes over one in the middle without an error.

**Fix.** It stops there as it does for retention. Transactions leave out offsets too, so `Holes` reads the stored batches: a marker or an aborted
record is still there, and a deleted one is not. The topic's settings would not tell, since they may have changed, and need another right.

A new group, or one whose offset was reset, goes on with a warning through what the partition held then. That end is kept in the commits.
Stopping only before an update without tags was not chosen: a deleted removal also leaves marks behind.

**Cost.** A compacted topic needs an operator after an outage longer than its `min.compaction.lag.ms`, even if all its records have tags.
A backlog of transactions is fetched twice. A partition that is less than 300 ms behind is not checked, since that would delay every transaction.

**Test.** `IngestFaultsIT.stopsAtRecordsThatCompactionHasDeletedButNotAtThoseOfTransactions`.
