# Distant brokers keep all results stale

**Found by** an independent test of the fixes to the write path, run by a model, as a lead. The fix of wrong-12 caused it.

**How it showed.** With a round trip of 100 ms to the brokers, 276 of 276 progress lines were stale although `ingest` kept up.

**Cause.** An admin client has one question in flight on a connection, so that for the ends waited behind those for the topics'
ids. The reading thread waited for those too.

**Fix.** Each kind of question has a client and a thread of its own. The same run then had 0 stale lines of 329.

**Cost.** Three more connections to the brokers. From a round trip of about 130 ms, by arithmetic, results are still always stale.

**Test.** `IngestFaultsIT.resultsCanBeFreshWithDistantBrokers`.
