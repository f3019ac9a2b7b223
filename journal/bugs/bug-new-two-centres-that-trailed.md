# Two ways in which a centre was older than its result said

**Found by** seeds 310000004 and 310000292 of the simulation. Neither has been shown on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After a gateway's pause, an eager progress spoke for a result whose centre was 589 ms old. The promise is 500. The stream was marked stale. | A trailing query is halted before anything is said of a snapshot. That was checked for cuts and for hosts' frames, but a query by id also gets snapshots from the ledger. | It is checked after those too. |
| An object appeared and expired between two turns. A pong for a snapshot in between vouched for "absent". | A turn that found the same centre again cancelled the trail, though results of the time between were still to be sent. | The trail ends at the snapshot at which the centre was true again. |

**Cost.** A look at two queues in each turn of a gateway. In the second case a pong waits for the hosts to reach that snapshot.

**Tests.** `LateCentresTest.noCentreTrailsByOverHalfASecondThoughOnlyTheLedgerIsHeard` and `aPongWaitsForACentreThatHasComeAndGoneAgain` failed before. Both seeds pass.
