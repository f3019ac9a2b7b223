# A result was fresh around a late centre

**Found by** the independent tests of staleness, of roads and of the record, each run by a model.

**How it showed.** When the retry of a centre's report applied, the result was fresh for up to 170 ms around a centre that was 2 s and 5 km behind. After a pause of the node, a pong vouched for a centre that lacked a report of 546 ms ago.

**Cause.** Freshness went by the result's snapshot, and the centre could be 450 ms older than that.

**Fix, cost and rejected options.** See [entry 1170](../1170-a-centre-counts-in-its-results-freshness.md).

**Tests.** `LateCentresTest` and `StandingQueryTest.aQueryWithACentreGoesByThePongForCentresAlone` failed before. The simulation now judges each fresh centre at the last snapshot at which it was true. The three scripts show nothing, and the worst lag of a fresh centre in 30 pauses was 430 ms.
