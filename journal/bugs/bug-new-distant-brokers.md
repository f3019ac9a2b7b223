# Distant brokers keep all results stale

**Found by** an independent test of the fixes to the write path, run by a model, as a lead. The fix of wrong-12 caused it.

**How it showed.** With a round trip of 100 ms to the brokers, 276 of 276 progress lines were stale although `ingest` kept up.

**Cause.** An admin client has one question in flight on a connection, so that for the ends waited behind those for the topics'
ids. The reading thread waited for those too.

The ends were also learnt only once a round trip, and dated from when they were asked for.

**Fix.** Each kind of question has a client and a thread of its own, which alone left 0 to 98% of the lines stale. Three questions for the
ends may now be under way, and half the shortest round trip, up to 50 ms, counts as a question's way to the brokers. The limit of
300 ms stays.

| Round trip | Processes | Stale lines | Fresh ones were behind by up to |
|---|---|---|---|
| 100 ms, with only the first part of the fix | 1 | 60 of 558 | 0.25 s |
| 100 ms | 1 | 0 of 562 | 0.35 s |
| 100 ms | 2 | 0 of 576 | 0.25 s |
| 120 ms | 1 | 12 of 483 | 0.31 s |

That is one run each, through a proxy that also stopped passing for the last 3 s.

**Cost.** Five more clients of the brokers. If all of a link's delay is on the way back, results turn stale up to 50 ms later.

**Tests.** `ReaderTest.asksForTheEndsAgainWhileAnswersAreOnTheirWay`, `LagTest.aQuestionsWayToDistantBrokersIsNoLagUpToABound` and
`anAnswerThatWasOvertakenTakesNothingBack`, and `IngestFaultsIT.resultsCanBeFreshWithDistantBrokers`.
