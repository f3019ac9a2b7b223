# Distant brokers keep all results stale

**Found by** an independent test of the fixes to the write path, run by a model, as a lead. The fix of wrong-12 caused it.

**How it showed.** With a round trip of 100 ms to the brokers, 276 of 276 progress lines were stale although `ingest` kept up.

**Cause.** An admin client has one question in flight on a connection, so that for the ends waited behind those for the topics'
ids. The reading thread waited for those too.

**Fix, in part.** Each kind of question has a client and a thread of its own. At 100 ms, one process then had 0 stale lines of 329 in
one run and 171 of 326 in another, and two processes had 129 of 355 and 316 of 324. At 30 ms there were none, before or after.

What is left is probably the round trips themselves: a record waits for a fetch, and its lag is measured only once a round trip.
Together they use up the 300 ms. A higher limit would call late results fresh, so they stay marked stale.

**Cost.** Three more connections to the brokers.

**Test.** `IngestFaultsIT.resultsCanBeFreshWithDistantBrokers`.
