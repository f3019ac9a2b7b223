# doors-4: a sender's patience hid a slow link's refusals

**Found by** the independent try of the fixes to the port, run by a model. It was left of [guards-2](bug-new-guards-2-others-hide-refusals.md).

**How it showed.** Behind a link of 250 ms, a sender with `starling-patience-ms: 200`, as the Java client has, had 10 of 10 writes
refused. All 352 progress lines were fresh.

**Cause.** Such a write was overdue before it was asked whether it was late, and only late ones were counted for their node.

**Fix.** Both are counted if the write was passed on.

**Cost.** Availability: a short patience that keeps running out at a node that stands by makes results stale.

**Test.** `ReadinessTest.aSenderWhoIsLateAtSeveralNodesThatStandByInTurnMakesResultsStale`.
