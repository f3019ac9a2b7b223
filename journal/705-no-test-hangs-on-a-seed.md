# No test hangs on one seed's timing

## The problem

Three tests expected a seed of the simulation to fail. A review changed `Agent.TICK_NANOS` from 240 to 241 ms, and two of them passed.
That fails the build for a harmless change, and hides the bugs: one was a broken promise of freshness. Any change of a timer or a message shifts every later random draw.

## The rule

| A test of | Is |
|---|---|
| A bug that a seed has found | A script of its order of events, which asserts the claim itself and not a short-lived symptom: see [late-12](bugs/bug-late-12-two-partitions-in-a-row.md) and [hang-35](bugs/bug-hang-35-not-whole-after-growth.md) |
| An open bug that shows only by chance | A search through so many seeds or tries that some must show it. It ends at the first, so it costs no more than one. |
| A planted bug | The same search, or a script at many phases |
| A limit that can never be fixed | An assertion of the documented behaviour, and of its remedy |

A test that is expected to fail passes whichever of its assertions fails, so it guards nothing. That is why the limits are no longer written that way.

`ResendTest` was the weakest of the others. Its burst comes once in about 40 stalls, and it tried 60, so about one timing in five would have passed it. It now tries 600.

## The experiment again

With the tick at 241 ms, no verdict changed in the package `simulation`, nor in `ResendTest`, `ReadinessTest`, `UnheardFailuresTest` and `MinoritiesTest`. The rest of the suite was not run that way.

## One test still hangs on timing

`DrillTest.aLostLeaderMakesNothingStaleOnEightCores` allows no stale query at the loss, and 150 ms at the return. Its seed 3 began to fail during this release, with 6 ms.
The first guess was the fix for a leader without a majority. That was wrong: in all eight seeds that were traced, the new leader had its majority before its first cut.

| Build | Seeds | Stale at the loss, ms | Over 150 ms at the return |
|---|---|---|---|
| 0.7.0 | 1 to 32 | 15 and 37 | 177 |
| 0.8.0, after the fixes of losses | 1 to 28 | 6, 8 and 9 | 158 |

So the cluster misses this target in about one run of ten, and did before. In the three traced misses, one or two of the 600 queries were marked 400 to 417 ms after the loss, and were back within 10 ms.
Four seeds then fail after about a third of all changes of timing. The test is right, and keeps its limits and seeds. It needs a failover that is some 40 ms quicker.

### Where the 400 ms go

Traces of each plan in seeds 1, 3, 19 and 26 show this. [754](754-a-quicker-failover.md) has what was changed since, and corrects the second cause.

| ms after the loss | What happens |
|---|---|
| 110 to 135 | The new leader makes its first cut. |
| 130 to 205 | Clients leave the lost gateway, and the others place its queries. Gateways avoid the lost host at about 150. |
| 170 to 320 | Most queries are back. Hosts are silent for up to 75 ms at a time while they start parts. |

- **A second round (seeds 3 and 26).** A query that comes from the lost gateway starts with a reach of 200 m, and many must widen. On one gateway, plans that were placed at 158 or 205 ms were widened only at 348 or 368, many at one instant, and were back at 394.
  That suggests one long turn of its query thread, which was not confirmed. If the query brought its last reach along, most would need no second round.
- **A host that is avoided late (seed 19).** Parts were still placed on the dead host from 149 to 294 ms, and rescued at 357. The likely cause is that `HostDelay.outruns` excuses its silence while the twins are themselves late from their starts.
