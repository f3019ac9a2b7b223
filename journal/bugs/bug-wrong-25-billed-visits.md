# Visits had wrong times, and a change of channel tore them apart

**Found by** the independent tests of fences and of files, run by a model, on real processes.

Each fix acts from level 6 on.

| How it showed | Cause | Fix |
|---|---|---|
| After a change of channel, the old one never got its leaves, and the new one no enters. | `Judge.meet` ignored the channel. | The visit ends on the old channel, and begins on the new. It keeps its place among the members, as documented, and its dwell starts again. |
| A removal, a claim or a deleted fence gave a delayed leave its own, later time. | Only the timer read the stored departure. | `Judge.leave` reads it, for every caller. |
| One cached fix that had expired ended a visit at once, despite `leaveAfterSeconds`. | The absence counted from that fix's expiry. | It counts from when the object became absent. Nor does such a fix bring back one that has moved out. |
| After an outage of 36 s, cars left that much too early or too late. | A fix got credit for all of a downtime, or for none. | `MarkClock` remembers the last 1,024 downtimes, and tells how much came before any fix. Older ones merge, which only lengthens lives. |
| A wait was negative. | An enter had the snapshot's time, and its leave an earlier fix time. | No leave or dwell has a time before `entered`. To give that enter the last report's fix time instead would bill a parked cab for its whole ride. |
| One report's enter came before its leave. | Events went by fence. | Leaves come first, then crossings, then enters. |

Dwells and new fences still go by the report's plain expiry. That is what queries show and what the documents say, and credit for an outage would bill a dwell to a car that may have driven off during it.

**Cost.** Up to 20 KB in each table's image. A change of channel makes two events for each member.

**What is left.** A table that `recover` moves past a change of channel meets only the newest edition, so it makes no events for that change.

**Tests.** Each row has a case in `BilledVisitsTest` that fails with the rules of level 5. So do all seeds of `RandomFencesTest.eventsHaveTheirTimesAndChannelsThroughManyOutages`.
Its model, `FenceOracle`, had copied most of these mistakes from the code. It now follows the documents, with a plain set of outages, and keeps the old rules only for steps below level 6. The simulation holds whole clusters to it.
`starling verify` demanded negative waits. It now reports them, unless the cluster may have been at level 5.

## What broke these fixes

**Found by** the independent test of the fixes for visits and repeats, run by a model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A change of channel sent cabs that were within `leaveAfterSeconds` to the end of the queue. | `Judge.meetNext` began a new visit only for those inside. | The visit moves to the new channel with its place and its wait. |
| After the upgrade, a leave by expiry came 25 s late. | `MarkClock` put all downtime of level 5 just before the upgrade. | It ends when the last downtime did. A table without fences does not know that, and gives no credit, like level 5. |
| `starling verify` accepted negative waits. | It did not record the cluster's level. | It does. |

`BilledVisitsTest` has cases for the first two that failed without the fixes. `FenceOracle` had copied both mistakes. `VerifyIT` covers the third.
A fix from before the last outage of level 5 can still get credit for earlier outages, at most its age when that last one began.
