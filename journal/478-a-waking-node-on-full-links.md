# A waking node on nearly full links

## The problem

With links at 80% use, results were stale for 7 to 15 s after a paused node woke. The simulation shows the same, with the load of `Shortage` at one in 20, no retries and a pause of 4 s.
Its links then carry only about 15 Mbit/s, so fixed amounts weigh more than on real ones. Nothing below was run on real links.

## The cause

Four nodes that do the work of five have links that are already about full. The host failovers and the queries that are placed again come at the pause's start, and are needed. What tips the cluster comes at the waking.

The waking gateway hands the leader 91 KB of debts. The leader sent 781 KB of questions in that second, half of its link. It asks three copies, and each payment earned two repeats of questions that were still on their way.
Writes then turned late everywhere. With so little spare, that lasts: hosts turn from a late copy to others, which sends feeds twice, and writes are held back for late hosts.

| Trial, seed 2 | Fresh after, s | City-seconds |
|---|---|---|
| 73bc87fa | 10 | 6.8 |
| Committed batches wait 100 ms for a full link, not 1 s | 9 | 6.5 |
| Late hosts hold no writes back | Over 9 | 8.9 |
| The waking copy pulls no batches | Over 11 | 9.0 |
| The audit repeats nothing to a copy with a backlog | Over 14 | 14.0 |
| That, and on full links a host stays with its own node's copy | 9 | 6.7 |
| The waking node's debts are dropped, which is wrong and only shows the cause | 4 | 0.5 |
| **Payments earn repeats only of questions that some copy has answered** | 4 | 0.5 |

Only the last was committed. The few repeats that each round makes anyway cover a question that all three copies have lost.

| Seed | Fresh after, s: before, after | City-seconds: before, after |
|---|---|---|
| 2 | 10, 4 | 6.8, 0.5 |
| 3 | 5, 8 | 4.3, 6.8 |
| 6 | 10, 1 | 8.2, 0.4 |

## What is left

One trigger is gone, but seed 3 still tips, and two seeds of three miss the 3 s. The waking node's own link stays full: until its copies have caught up, its host reads all shards from others, while it also takes live batches and repair.
It is listed as a gateway within 0.3 s all the same, so writes and results must pass that link. To list it only once its link has room was not tried.
