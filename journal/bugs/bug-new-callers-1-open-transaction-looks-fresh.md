# callers-1: records wait behind an open transaction, and results are called fresh

**Found by** the independent test of the clients and `ingest`, run by a model. The fix of wrong-12 left it.

**How it showed.** One producer stalled in a transaction. Others' committed records went unread for 25 s, and results stayed fresh.

**Cause.** `Survey` asked for the ends with the consumer's isolation, and that end stands still at an open transaction.

**Fix.** It asks for the high watermarks.

**Cost.** Availability: a transaction that stays open for 300 ms makes all results stale, whether or not anything waits behind it. So a
topic that is committed once a minute is history, for `--not-live`. `--until-caught-up` waits for the transactions that were open at its start.

**Test.** `IngestFaultsIT.recordsThatWaitBehindAnOpenTransactionCountAsABacklog`.
