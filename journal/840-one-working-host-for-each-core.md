# Only as many hosts work as there are cores

## The problem

1,000 processes on one machine applied almost no write of `--scale 0.02`, and 250 were stale on 22 cores. [The bug's entry](bugs/bug-hang-40-a-thousand-nodes.md) has the cause.
Among 1,000 nodes on 200 machines, hosts took about 45 of 64 cores, since each pays for every round whatever it holds ([260](260-the-floor-on-many-machines.md)).

## Options

| Option | Why not, or what it gave |
|---|---|
| Apply [623](623-no-reserve-on-shared-cores.md)'s rule only once nodes have stopped joining | Mends 1,000 on one machine, but not 250, and keeps a threshold of eight. Busy hosts would still call up all the others. Not built. |
| No more threads than cores, but always 32 | 130 processes on 11 busy cores still lost their leader in the warm-up. 32 cold JVMs are too many for them. |
| One thread for each core | Would leave the other roles of a crowded machine nothing. Not run. |
| **As many threads as one node would have there: half the cores, or one** | Kept. Eight nodes may always work, so that a loss is shared out and small local clusters stay as they were. |

623's exception is deleted. It was there because cold hosts that share a core starve each other, and those are no longer called up.

A container sees only its own cores. Ten of them on one `--machine` would have counted as sharing two. So a node now reports the cores that its machine has online.

`--eager` has a node work regardless. It gains nothing but a test of every node with regions, and costs the first rows below, so it is off.

At level 6 no host goes back in reserve, since a leader of 0.7.0 would call it up again.

## What it gave

Each row is one run, on a machine that was busy with other work.

| Run | Before | After |
|---|---|---|
| `benchmarks/crowd`, `--scale 0.02` on 11 cores | 150 nodes, 88 with regions: no write applied in the last second, 99% stale | 130 nodes, 8 with regions: all applied, p99 243 ms, 4% stale, 7 cores, none of 13,010 answers wrong |
| `drill 1000`: cores | 40, by an earlier study, which predicted 25 | 25.7, on 186 hosts |
| Its p50 and p99, in ms | 78 and 109, and 51 and 76 were predicted | 44 and 64, in rounds of 18 ms |

The drill ran with `--stands-for 200 --seconds 3 --warm-up 3`. The study's had other settings, and was not repeated.

In `drill 1000 zone:leader`, the loss of a zone cost 0.01 city-seconds. Its return cost about 1.5, and all was well after 7 s. Real machines had stayed stale for 16 s or more, and were not run again.

## What it costs

Several nodes on one machine no longer add threads beyond half of its cores. 1,000 nodes on 200 machines have a reserve again, so the load that calls it up meets cold code, as among 200.
