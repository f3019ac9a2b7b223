# K171: an answer turned late on its way, and was called fresh

**Found by** reading the fix for slow answers, and shown with all three clients on real processes.

**How it showed.** A node refused a report. An answer without it was asked for 250 ms later and took 330 ms, and was handed out as fresh. So were batches and a fence's members.

**Cause.** The node allowed a missing write 430 ms, and the client allowed the answer 500 ms more.

**Fix.** The option that [1155](../1155-two-gaps-that-stay-in-the-clients.md) chose. A fresh answer has `missing_ms`: how long before its question the oldest write came that it may lack. Clients add that to its age. `Verdicts` also searches the spots that are not yet due, so that a write elsewhere does not count. An answer with `of` takes the higher of its two figures. JSON has the field only for callers who send `Starling-Missing`, so that other callers' lines stay as they were.

**Cost.** Two or three bytes for each answer, and a search of the spots from 150 ms after a failure in place of 430 ms. An answer does not wait for lists that are not yet due. So on a way of over 70 ms, a young failure elsewhere in the space can make it stale: that befell four of six such answers. Against nodes of 0.8.0 the gap stays.

Idle gateways tell the leader seldom, so less can be proved there. On three nodes, `missing_ms` was about 45 (at most 92) with a query every 20 ms, and about 190 (at most 303) with one every 600 ms. So a caller who is over 200 ms from an idle cluster now gets some stale answers. Beside a stream of reports, all nine answers that took 330 ms stayed fresh.

**Tests.** `SlowAnswerTest.orHasTurnedLateOnTheWay`, which was expected to fail, `butNotIfTheWriteCouldNotChangeIt`, `GuessTest.itTurnsStaleAsSoonAsItsCentreWould`, and one test in each of the other clients.
