# wrong-21: a query for a rare tag missed a match after a box was divided

**Found by** the independent test of queries, run by a model.

**How it showed.** A standing nearest query had no driver, for good and under fresh progress. The same query asked once had the driver. It took no fault.

**Cause.** A plan had two radii. If its reach touched every box, `clearMeters` became infinite while `reachMeters` stayed finite. Results were certified by the first, and the scout for tags ignored arrivals beyond the second.
The two named the same boxes until a box in which the plan had no part was divided. Its far half then lay between them.

**Fix.** `Plan.boxesCleared` is the one test of which boxes a result speaks for. Both the choice of a ward's parts and the check of an arrival use it.
A ward whose reach once touched every box is placed again once more when a match comes anywhere.

**Test.** `ScoutsTest.aQueryWhoseReachOnceTouchedEveryBoxFindsAMatchInAFarHalfOfOne`. Its first form passed without the fix: the matches must lie in the query's own box, since any other part has a reach of its own.
