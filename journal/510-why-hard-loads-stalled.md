# Why hard loads stalled

`mixed` 7305 was 71% stale in [432](432-when-a-tag-turns.md), where 0.5.0 had been 1 to 19%. My first guess was a regression. In turn on one machine, 0.5.0 was worse.

## What a timeline showed

Both builds tipped 15 to 20 s into the warm-up, with 25 of 32 cores in use. Every second from then on, a host's thread was 99% busy, while a node's regions got under two cores.

- A host had three threads, and its two helpers idled whenever its own thread sent results. It now uses up to twice `--hosts`, and wakes a helper for 1.5 ms of work, not 3.
- Once late, a session could send only a little in each turn, so it never caught up. Merging its results took 30% of the host's thread in a smaller run, and probably most of the 25 GB. That cap has been removed with the work on failovers.

A gateway also read three cold lines of a merge for every entry that it queued, which was a tenth of its time.

## At the full load

These are single runs on five nodes of a 32-core VM, after 40 s of warm-up. The two halves ran on different machines, and many other changes lie between them, so they do not say what each change gained. No answer was wrong.

| Load | Stale before | p99, ms | GB | Withheld, s | Stale after | p99, ms | Cores | GB | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|
| 7305 on 0.5.0 | 99.9% | 16,896 | 17 | 44 | | | | | |
| 7305 | 84% | 18,330 | 25 | 6 | 0 | 150 | 18.7 | 11 | 1 |
| 9202 | 70% | 17,408 | 26 | 33 | 0 | 145 | 15.7 | 12 | 1 |
| 7316 | 0 | 120 | 13 | 3 | | | | | |
| `ahead` | 0 | 111 | 9 | 1 | | | | | |
| 9413, new | | | | | 0.0003% | 288 | 17.1 | 11 | 1 |
| 9416, new | | | | | 0 | 55 | 15.7 | 10 | 3 |
| 9420, new | | | | | 0 | 54 | 15.0 | 8 | 1 |
| `gates` | | | | | 6.7% | 509 | 16.5 | 11 | 125 |

The later build had the groups of [513](513-storms-again.md), which are gone again. The new seeds were among the dearest of twenty in the index alone. 7316, 9413 and 9416 were stale for a while in the warm-up.
In `gates` one thread of the client was over 90% busy, and snapshots were under 40 ms old when the gateways published them.

## What did not pay

The index alone, with the rivals at once on one core. Two copies of one build then differ by under 1%.

| Idea | ns for an update |
|---|---|
| Leaves of 24 objects, not 48 | `ahead` 2,526 → 2,436, and 7305 2,412 → 2,483. The spare twin's unchanged work moved as much. |
| Five times as many tiles | `ahead` 2,498, and 7305 2,423 |
| A far look-ahead part skips the speed classes that cannot reach it | `ahead` on four boxes 2,485 → 2,403, again within that drift. Kept, since it only removes work. |
| `PerMethodTrapLimit=0` | `rush` 1,162 → 1,264, and a fifth more compiling |
| No unrolling, no on-stack replacement | 1,182, and 11% less compiling |
| Nearly no work on loops | 1,219, and 17% less compiling |

In `rush` an update scans 10 covers and makes 2.8 hits, for 1.3 members that change. A search reads 65 objects, and lists its query in 2.7 leaves. Those counts leave little to take out.
The time goes to about 24 cache lines an update, by my estimate, and no method has over 7% of it. So the index is as far from its floor as it was.

A cold node compiles for about 20 core-seconds, of which the index is under 4. No flag above is worth its price.

A mark's expiry takes a table 0.15 to 0.7 µs if 31 objects share its set, and 1.3 to 3 µs if none does, again with a flat profile. Millions at once therefore still stall.
