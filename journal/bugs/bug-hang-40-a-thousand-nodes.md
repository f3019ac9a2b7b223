# 1,000 nodes on one machine applied almost no write

**Found by** an independent test of 0.7.0, run by a model, on real processes.

**How it showed.** The idle cluster was healthy. Under `--scale 0.02` the leader changed, the map was redrawn 45 times, and gateways said that the leader "hears from only 1000 nodes".

**Cause.** Where up to eight hosts shared a core, all were called up from the reserve ([623](../623-no-reserve-on-shared-cores.md)). `starling up` starts its nodes one by one, so every crowd passes through that range.
Eight hosts for each core then worked, and would go back only after five minutes. Their cold code took every core at the first load.
150 processes on 11 cores showed it: exactly 88 had regions, and no write applied. On 32 cores that is 256, or all of 250.

The planner then stalled on the thread that renews the leases, which explains the gateways' words. The messages that 0.7.0 added for freshness were suspected too, and were not needed to explain it.

**Fix.** [Hosts work only as far as there are cores](../840-one-working-host-for-each-core.md), and [the planner has its own thread](../841-the-planner-has-its-own-thread.md).

**Tests.** `SharedCoresTest`, `SlowPlannerTest`, and two cases of `PlacementTest`.
