# A quicker failover, which is still not always in time

[705](705-no-test-hangs-on-a-seed.md) found that about one lost leader in ten misses the limits of `DrillTest.aLostLeaderMakesNothingStaleOnEightCores`. Its two causes are gone, and the last query is back some 20 ms sooner.
**That is not enough for every seed.** The test keeps its limits, seeds and prices. All figures are simulated. No real nodes were measured.

*Back* is the time after the loss at which the last of the 600 queries has a newer result. Results turn stale from about 400 ms on.

## The causes

| Cause | Change | Test |
|---|---|---|
| A query from the lost gateway started with a guessed reach. Those near a border needed a second round, which took 30 to 50 ms on a busy gateway. | The Java client sends `Watch.last_meters`, and the plan starts a little beyond that. | `GuessedReachTest`, `StandingQueryTest` |
| A gateway without parts at the lost host had not been listening for it. It counted the silence only from its first order, when the rush already excused it. | When the cuts pause, a gateway with streams asks the hosts of all gateways, as it asks those at which it has parts. | `TwinsTest` |
| Each client gave a few lost queries to its emptiest stream, so one gateway could get those of all. | Queries that have had a result are dealt out evenly, however few they are. | `LostStreamTest` |

No timeout changed. A node of 0.7.0 refuses a watch with a field that it does not know, which would end the query. So the client sends the new one only once the status shows level 7 (`StandingQueryTest`). A host sees only the orders that it knows. The field is a hint: the result is certified as before.
Only the gateways' hosts are asked, since only their loss brings a rush. So a pause costs no more in a larger cluster.

## What each gains

These are eight of the worst of seeds 1 to 32. Any change flatters such a choice. A star marks stale results.

| Back, in ms | 2 | 3 | 4 | 5 | 16 | 19 | 20 | 26 |
|---|---|---|---|---|---|---|---|---|
| Before | 380 | 404* | 408 | 384 | 416 | 428* | 404 | 400* |
| Even shares alone | 388 | 360 | 364 | 380 | 400* | 372 | 412 | 372 |
| The reach with a full margin, and asking | 348 | 368 | 372 | 368 | 372 | 336 | 364 | 360 |
| All three, with a reach of 1.15 times | 356 | 348 | 336 | 352 | 368 | 292 | 384 | 336 |

Asking was not run alone. In seed 19, the only one that showed its cause, the host is avoided at 150 ms instead of 357.

| Build | Seeds | Mean back, ms | Back at 400 or later | Stale at the loss, ms |
|---|---|---|---|---|
| Before | 1 to 32 | 354 | 6 | 6, 8 and 9 |
| With half of the usual margin | 201 to 225 | Not taken | 3 | 1 and 2 |
| As it is, with a quarter | 301 to 332 | 334 | 1 | 1 |

The last row ran only the loss. Nothing was changed for the return, which took over 150 ms in one of seeds 101 to 116. So few misses cannot show how much rarer they have become.

## What failed

| Trial | Result |
|---|---|
| Avoid the dead host sooner, by looking more often and by not excusing silence during the election | Worse in five of those eight seeds, and up to 480 ms. The survivors used about a core more. |
| Publish in the middle of a gateway's long turn, every 10 or 25 ms | Stale for up to 61 ms. The gateway marks queries whose fresh frames wait in its own mailbox. |
| The same, only for results that are about to expire | No gain, and one seed was stale for 40 ms. |
| At a node's return, ask other copies about its failed writes before its own | The worst four of 16 returns went from 164, 138, 129 and 129 ms to 130, 103, 108 and 129. But two forms of it both failed `FailedWritesTest.andMakesNothingStale`, for a reason that was not traced. |

## What is left

- **The loss.** In the slow seeds one host and then one gateway each work through over a hundred first results, in turns of 60 to 80 ms. Those results hold at a snapshot from before the lost gateway's seal, so they are stale from 400 ms on.
  In both misses that were traced, a fresh progress followed within 2 ms. Merging a stale result into the fresh snapshot that leaves with it would end those.
- **The return.** The node's first questions get no answer from other nodes for up to 130 ms. It has meanwhile asked its own copy about half of its failed writes. That copy is behind, so those are asked again, a few at a time.
