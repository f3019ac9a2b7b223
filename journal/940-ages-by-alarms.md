# Ages by alarms

With `maxAgeSeconds`, a result changes although nothing is written. A look at every member at every snapshot would cost far more than the tenth of the cores that the feature may take.

| Option | Why not |
|---|---|
| A hidden label for each limit, which objects lose in time | Each distinct limit costs work for the whole fleet, and other queries see the label's change as a move. |
| Treat each expiry as a change of the object | The same, and a fleet that falls silent floods the queries that have no limit. |
| **An alarm for each query** | Chosen. It rings by the time that a member or candidate can be too old. Objects that are too old are *held*, so their next report is heard. |

At the full load, with a limit of 20 s on every nearest query, the servers took 10.8 cores against 11.2 for `rush`, and nothing was stale. The p99 of freshness was 108 ms against 61, with two stalls of 0.3 s whose cause is not known. That is one run each, and `rush` was profiled. At a tenth of the load it was 3.01 cores against 2.84. In these runs the fleet keeps reporting, so alarms ring but nobody is too old.

No grid tells where the young objects are. So once most of a fleet is too old, a nearest query without `maxMeters` reads all of it (K92). A region that knew its newest report could let such queries sleep, as for a tag that it lacks. [Entry 1011](1011-a-silent-fleet.md) has what was done instead.

`nearest` with `within` came with this, since both turn candidates away in the same place, `Screening`. Without the hold, 11 of the 48 seeds of `RandomRegionTest` with ages fail.
