# What a restart sets off on nearly full links and disks

## The problem

With links at 80%, a kill and restart left results stale for over 14 s ([480](480-being-late-makes-less-work.md)). Four nodes then carry the load of five, so the busiest have next to nothing to spare.
The runs of [581](581-runs-at-four-fifths.md) sampled each node every second. Some also logged which gateway held freshness back, why the client left one, and long turns of actors.

| Seen | Cause | Change |
|---|---|---|
| All results stale for 1.5 to 4 s, just after the node was admitted | Its log was open, so freshness waited for its cold port, which read nothing for 2.9 s. A node that had been removed even got clients and regions at once. | A gateway joins only once its node has read its disk. In `ColdGatewayTest` cuts are under 0.43 s old, and were 3.95 s. |
| 35 collections a second in the new process | The heap grew by one region at a time while its reserve was touched. | It grows ahead. In a program that only touches 3 GB, there are 24 collections for 470, in 2.4 s for 4.6. Arrays of 32 MB gave 156. This has no test. |
| 2 to 3 MB/s went to a node that was reading its disk | Its ledger dropped batches without a word. | It says that it has no room. Under a fifth of the bytes remain. |
| Acks rose from 19 to 90 ms once repair began | By calculation, repair's trickle took 3% of a link. | It rests whenever live messages are late. No gain was measured by itself, and no new test covers it. |
| The client left a gateway that lagged by 137 to 156 ms, and results were stale for 2 to 7 s | Frames kept coming, but behind a full link. | Such a stream may lag by three of the others' round trips. |
| On capped disks, acks rose from 45 to 330 ms with repair | Each sync waited behind 256 KiB of an image. | Images use the checkpoints' slices. Acks rose to 88 ms, and three faults cost 0.31 city-seconds in place of 8.2. |

My first guess was that the first scrape of the metrics blocked the port. Scrapes already run on other threads.

## Costs

A restarted node is not ready while it reads its disk, so a sender that ignores `/readyz` is refused for longer. Where all answers take over 60 ms, a slow gateway that keeps talking is left later.
On slow disks, three copies were whole 10 s after a long pause, in place of 3 to 6 s.

## Still missed

**The target is not met: of nine restarts on capped links since 506b8d26, three were fresh within 3 s.** The last run was the worst of all, so these runs show no gain overall.

A node that is back takes no work until its copies have caught up, and they catch up only on what the others can spare. That took 10 to 25 s. Meanwhile its regions are built on the others, and later again on itself.
Giving it clients and regions first might break this circle. That was not built, since a cold node is a risk of its own: within 3 s of getting clients, three stalled for about 0.2 s, were sealed and refused a request. Without retries, each cost 2 s.

## Links that stay at 45%

With 30% of the reports, results still take 57% of their usual bytes. I tried giving them only every third turn on a link (a1b63e22).

| Results' share; one run each | Applied in 30 s | Fresh after, s |
|---|---|---|
| Equal, which stays | 34% | 2.7 |
| A third | 35% | 4.1 |

Both averages include the first seconds. Later about 30% apply, against a target of 36%.

## Timers

Named times in `cluster` and `server`, by a pattern that finds 264 in 0.5.0, were 324 at 55b1d4cd. This work deleted four and added none, and with others' changes there are 321.

| Gone | What covers it |
|---|---|
| `ReadBarrier.ASK_AGAIN` | It asks again after each cut. |
| `Streams.MOST_BARRIER` | The lease ends those streams, at most 0.85 s later. |
| `CutterLink.REPEAT` | The ledger's tick |
| `Pings.KEPT` | It was the promised 500 ms under another name. |

The client gained one judge of lateness. The waits of `BatchGaps`, `HostDelay` and `Lookups` stay: they hedge against a dead peer, which flow control reports only after 1.5 s.
