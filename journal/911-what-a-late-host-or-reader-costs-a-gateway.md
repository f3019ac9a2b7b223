# What a late host or reader costs a gateway

Two kinds of a gateway's work grew with lateness. Two attempts to make plans with several parts cheaper failed.

## A slow subscriber

On a machine that was short of time, `LateResults.add` was the hottest method of all, at 0.6 cores. Each change looked its query up in a linked map, and grew an array of its own that soon reached the old generation.
Now it is copied to the end of one log. A query's changes are folded when they leave, or when the log is twice as long as it needs to be.

Five streams of 16,000 queries, alone in a process on a busy machine. These are the medians of six runs, with the collector's time.

| A lap of | Before, ns a change | Now | Garbage before, bytes | Now |
|---|---|---|---|---|
| 1 s | 466 | 344 | 188 | 154 |
| 8 s | 650 | 460 | 122 | 73 |

That is still several times the cost of passing a change on. The first version read each query's records one after another, and gained nothing on short laps until it fetched 64 queries' together.

## A late host

A plan that waited for a host was looked at again with each of that host's frames, and with each entry of its other parts. It also walked its whole backlog for each snapshot.
Now it is listed under the snapshot that it needs, and its backlog is in order. With that, a merge keeps its departed members in place, where it had copied their ids.

| `ManyHostsBenchmark`, one pair side by side | Before, cores | Now |
|---|---|---|
| `14 16 14`, with all hosts on time | 0.38 | 0.33 |
| `14 8 14 250`, with a quarter of them 250 ms late | 0.65 | 0.49 |

With hosts on time, the real `mixed` 63772 showed no gain beyond the noise. The random tests missed a planted bug in the new shortcut, since their late hosts catch up in one burst. `SlowWayTest` now has one that stays late.

## What lost

Plans with several parts take half of a gateway's time in 63772, and over half in 53525. Both trials ran those on three nodes and 12 cores, one pair each. The figure is the gateway's time over the ledger's, which cancels the machine's drift.

| Trial | Without | With | Why |
|---|---|---|---|
| While one part has all members, pass its changes on and keep no merge (c0b37a7a) | 0.81 | 0.80 | It was meant for queries that look ahead, and saved 3% of `ManyHostsBenchmark` on those. The dear plans of 63772 want a rare tag, and have members in several parts. |
| Cut a plan's margin to a quarter once its spare members have cost a placing (bd76ab87) | 0.92 and 1.21 | 0.93 and 1.18 | Among a few hundred objects in the simulation it saved 10 to 34% of the hosts' bytes. On 63772 the narrowings did not rise, so it seldom applied. |

## Not tried

In 53525, three quarters of the queries share four filters, each of which only some hundreds of objects pass. Each query follows those through three or four parts.
A gateway could follow such a filter once, as one area that covers the globe, and keep an index of its own over the result. Those queries would then need no part and no merge.
