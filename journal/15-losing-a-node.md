# Losing a node at the full load

## The problem

No query should be stale for over 1 s when a node is lost. **That was not reached.** With one of five nodes lost at the full load, queries were stale for 3.5 to 7.3 s.

Each run below is `benchmarks/local --scale 1` on a shared 32-core machine, with one node stopped by `SIGSTOP` while the bench measures. The mean is the stale share times the 28 s measured.
They are single runs, and other code changed between them. No answer was wrong in any.

| Run | Stale, mean and longest | Writes refused | Compiler in the first 2 s | Longest pause |
|---|---|---|---|---|
| `e603700`: hosts share the passes over a table, and load in proportion to their turns | 4.0 s, 3.0 s | 769,000 | 2.8 cores | 104 ms |
| `46cf214`: images are paced. With `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`. | 1.3 s, 2.7 s | 0 | 0.5 | 132 ms |
| `ee23a6d`, with those flags and without G1's preventive collections, on a busier host | 1.5 s, 1.9 s | 0 | 0.7 | 172 ms |
| `8981d3b`: nothing is kept for the dead backup. With both trap limits at 1, on a quiet host. | 1.7 s, 1.9 s | 358,000 | 4.6 | 67 ms |

The first run's mean is above its longest spell because it had two spells.

## What took the time

- **Compiled code is thrown away.** A failover takes branches that had never been taken, in the hottest methods. Trap limits of 0 make the compiler keep such branches. Limits of 1 do not: each method is still thrown away once.
- **Images.** Eight seconds after the loss, 38 images came within a second. Each is in memory four times on its way, pauses reached 92 ms, and nearly all queries were stale again. At 20 MB a second for each node they take 3.2 s. Nothing was then stale in the second run, and a tenth of the queries in the third.
- **Entries that wait for the dead backup** live just long enough to be copied and promoted. They were kept for 2 s, then for 1 MB a shard. That was still useless once the first was gone, so now none is kept from then on. In the last run no pause passed 25 ms once the first two seconds were over and until the node was killed, and the images made nothing stale.
- **The heap has to grow** by a quarter, and the mixed collections meanwhile are the longest pauses. Turning off preventive collections did not help, and the nodes were 0.1 GB larger.

The guess was that passing the contents to the new regions would be slow. It took 9% of the ledgers' time in those two seconds. The hosts were the busiest threads.

## Not tried

Hosts stand still for the 400 ms until the node is removed, since they turn to a backup only after 500 ms. Turning sooner would spare them that backlog, about 0.1 s by estimate.
But an overloaded primary would then send its hosts to backups that are later still. [Later](17-where-a-failover-spends-its-second.md) it was done for a silent one.
