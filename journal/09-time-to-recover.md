# Where the time goes when a node is lost

## At a tenth of the load

`SCALE=0.1 verify/campaign` at `9209080`, one run each: five nodes on 16 cores, and three on 12. Each row includes the node's
return after 3 s. No promise was broken.

| Fault | 5 nodes: longest stale, ms | 3 nodes: longest stale, ms |
|---|---|---|
| Pause the leader | 712 | 598 |
| Pause the largest region owner | 212 | 259 |
| Kill the leader | 232 | 203 |
| Kill the busiest gateway | 330 | 574 |

In the slowest, a new leader stood 328 ms after the pause. It removed the old one at 468 ms, and had new primaries and
regions planned at 486 ms.

That covers only the recorder's few queries. So at `c27213f` the leader was stopped for good under the bench's 30,000, on the
same cores. The longest stale spell was 440 ms with five nodes and 536 ms with three, in one run each. The four nodes
that were left had three copies of every shard after 9.8 s.

## At the full load

One of five nodes was killed for good, at `50ee86a`, on 32 cores. The longest stale spell was 3,627 ms, and no checked answer
was wrong. The times are from `status`, asked every quarter of a second.

| After | |
|---|---|
| 0.5 s | The node is removed, and its eight regions are being rebuilt. Its clients' queries are at the other gateways. |
| 1.3 s | Seven of the eight serve. All hosts are 170 to 490 ms behind, so nearly every query is stale, not only the lost fifth. |
| 1.8 s | The last one serves. |
| 2.1 s | The balancer starts four more regions on those hosts. |
| 2.6 s | Gateways refuse some writes. |
| 3.1 s | The hosts have caught up. |
| 3.8 s | The refusals have ended. |
| 9.5 s | Every shard has three copies. Eight of those seconds are the wait for the node to return. |

So detection is a seventh of the time. The rest is CPU: eight host threads take over the work of ten, load a fifth of the
objects and queries, and work off the backlog. The balancer now waits while they are late.

A second run, at `7ec80f1`, had that change and others. The hosts had caught up after 2.3 s, no write was refused, and the
stale share of the 18 s fell from 0.19 to 0.11. That is still over twice the target. Its longest spell was 7,071 ms, since
under 0.05% of the queries stayed marked stale for about as long as a query goes between moves. The
client library had a fault that does this, and it is fixed: a listener that was told "stale" in the middle of a frame was
not told "fresh" until its next result.

## With `--feed-every`

With the setting in every seed, 42 of 300 simulated seeds missed the limit on staleness after a loss. All timers had been
stretched by the time between feeds, which a crowd of nodes needs while they queue for a core. A few nodes do not queue,
so the stretch now starts above 16 members and is whole at 32. With none up to 8 members, the same 300 seeds passed. A
cluster of 13 then missed the limit, which is why it starts at 16.

That still left 4 of 1,000 seeds over the limit, when each lost a node and three in four were fed seldom. Loading a region,
installing its queries and each widening of a nearest query all wait for a feed. So a cluster whose timers are not
stretched is now fed four times as often for 1.5 s after a loss. Of 1,500 such seeds none failed, and the longest stale
spell was under 700 ms.
