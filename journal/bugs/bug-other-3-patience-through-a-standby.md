# other-3: a short patience was refused through a node that stands by

**Found by** the independent test of the connectors, run by a model.

**How it showed.** With `starling-patience-ms: 20` and no fault, 130 of 200 writes were refused, which made everybody stale.

**Cause.** A write's stamp is as old as the poll before it, and that node polled every 50 ms.

**Fix.** While it has callers it polls every 5 ms, a quarter of the least patience. It cannot see a caller's own.

**Cost.** 200 wake-ups a second for each of its network threads with connections.

**Test.** `BalancerTest.aShortPatienceIsEnoughThroughANodeThatStandsBy`.
