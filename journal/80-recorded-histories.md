# Checking real processes from the outside

The simulation has no sockets, threads, client library or cold JVM. `starling verify` covers those. It was written from
the API and the promises, before reading the server or the bench, so that it would not share their mistakes.

## How to know the truth without a search

A general linearizability check searches over orders, and unknown writes multiply them. It was not built, since every
acknowledgement here names its snapshot. Two rules in the traffic remove the rest of the search:

- An object's writes come in rounds. Only an update is left unknown, and an update with tags follows it. A doubt then ends
  at the next known write, and most doubts are settled by a member's `reported` field.
- A full nearest answer reaches as far as its last member. Given that reach, each object is judged alone, so one in doubt
  does not make the others uncertain.

Freshness counts from when a write reached a gateway, which a client cannot see. Each request is therefore followed by a
nameless write on the same stream. The gateway rejects that at once, which bounds the arrival of the one before.

`VerdictTest` plants 40 violations. As a live control, the only disk of a one-node cluster was rolled back by 2 s during
a run. The check reported 3,464 lost writes, 858 missing objects and 9 wrong claims, among others.

## Where the check was wrong

- The first run failed on a member of an area without `moves`, whose report was one older than the frame's snapshot.
  Only membership is promised there. The check now asks that the report was the newest at some time since the watch began.
- A stale spell was counted under the fault in which it began, so one that began just before a pause showed as 199 ms
  instead of 1,991. A query that was never fresh showed as 0. Both are fixed, and the table is from the same records.

## The campaigns

One run each, with the bench at scale 0.02. The cluster, bench and recorder had 8 cores, which other work also used.
The five nodes were stale for 41 s before their first fault. So the times are upper bounds, and settle no target.
Three nodes ran 7b442fb, and five ran afa9cfd. Several figures in a cell are several roles.

| Fault | 3 nodes: longest stale, s | Three copies again, s | 5 nodes: longest stale, s | Three copies again, s |
|---|---|---|---|---|
| Kill | 1.9, 0.8 | 13.9, 10.4 | 1.9, 1.2 | 11.9, 8.8 |
| Pause | 2.0, 0.8 | 3.9, 3.1 | 2.3, 1.4 | 3.8, 3.8 |
| SIGTERM | 2.1, 0.03 | 11.4, 8.6 | 3.2 | 13.0 |
| Wipe | 1.1, 3.1 | 5.3, 4.9 | 9.0 | 11.9 |
| Roll back | 1.6, 0.5 | 8.1, 8.7 | 4.0 | 7.9 |
| Truncate or corrupt the ledger | 3.3, 1.9 | 9.7, 6.3 | 2.4 | 8.6 |
| Truncate or corrupt the sequencer's log | 1.0, 1.4, 0.7 | 6.3, 7.9, 6.8 | 1.8 | 6.3 |
| Pause the majority for 4 s | 4.5 | | 5.3 | |
| Kill all | 18.7 | | 10.0 | |

No promise was broken in 92,469 standing results, 245,337 claims of no change, 16,157 one-shot answers and 4,929 races.
All 651 exchanges with cut-off gateways were refusals or stale marks. The records were 6.4 MB each, for over three minutes.

## What they found

- **A node's return cost more than its loss.** With three nodes, a kill made results stale for 0.4 to 1.3 s. A second or more
  after the cold JVM was admitted, every gateway marked everything stale for up to 3.3 s. It was getting primaries then.
- **Growing from 3 nodes to 12 failed twice**, at scale 0.005, with no wrong answer. The first time, results stayed stale
  for 113 s. Twelve cold nodes on those cores spent 2.7 of their 5.0 cores in the JIT compilers, with or without the recorder.
  With only the quick compiler, results were stale for 7.7 s, but the cluster never became healthy: a node was rested for
  five minutes as a straggler, 3 s after it joined. One shard's copies were also placed anew three times in 40 s.
  Neither run got as far as the drains.
- Draining three of seven nodes broke no promise. Its cores were saturated and it was stale nearly throughout.
- `status` showed shards with no copies for 100 to 300 ms while primaries were being moved.

## With cores to spare

Five nodes at scale 0.1 on 22 cores of their own, at 77c61d3, which gives a restarted node its primaries back slowly.
One run, with no promise broken. Each row includes the node's return.

| Fault | Longest stale | Longest gap in acks | Three copies again |
|---|---|---|---|
| Pause the leader | 299 ms | 415 ms | 3.0 s |
| Kill the largest region owner | 193 ms | 315 ms | 5.3 s |
| SIGTERM a voter | 25 ms, which is one sample | 160 ms | 6.3 s |

Both the code and the cores differ from the runs above, so this does not show which of them shortened the return.

## The check of the final code

Five nodes at scale 0.1 on 22 cores, one run at each of two commits. For two minutes of the second, a simulation sweep
ran on eight other cores. The figures are the longest stale spell in ms, for the leader, a primary and a gateway.
A figure of 25 is one sample.

| Fault | cf494db | ecaa409 |
|---|---|---|
| Kill | 368, 179, 180 | 306, 386, 160 |
| Pause | 386, 152, 279 | 255, 205, 638 |
| SIGTERM | 0, 25, 50 | 25, 25, 25 |
| Wipe | 389, 398, 384 | 340, 772, 537 |
| Roll back | 257, 207, 232 | 707, 520, 254 |
| Corrupt the ledger | 315, 182, 359 | 338, 342, 496 |
| Corrupt the leader's sequencer log | 285 | 641 |
| Pause the majority for 4 s | 4,070 | 4,159 |
| Kill all | 3,519 | 2,622, and about 1,000 more just after |

No promise was broken in 195,916 standing results, 759,058 claims of no change, 17,185 one-shot answers and 5,273 races.
All 812 exchanges with cut-off gateways were refusals or stale marks. Three copies were back within 6.1 s.

One run of `resize` at cf494db broke no promise either, but missed the target of no stale result. Growing from 5 nodes to
12 on the same cores cost 1,178 ms, the seven drains up to 26 ms, and the five clean restarts up to 228 ms.

## Tests that had been loosened

- **The simulation's overtaken reports.** Each answer could choose afresh whether such a report had applied, and when.
  Now one sighting binds all answers. That came into play in 100 of the first 600 seeds, and all of 5,000 passed.
- **Drains that must leave three machines** hid a fault. Without that rule, 8 of 1,000 seeds ended with two votes and
  two copies of some shards on one machine, while `status` showed no problem. ecaa409 drops the rule and mends most of it.
  There 3 of 5,000 seeds still end with two votes or two copies on one machine: 3092, 3311 and 4451.
