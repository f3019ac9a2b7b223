# What takes the CPU when it is short

## The problem

With CPU at 45% of the need, no report applied, the leader changed, and results were stale for 12 s afterwards ([382](382-what-still-feeds-a-stall.md)).

## The cause

`benchmarks/faults --short cpu squeeze squeeze --length 6 --after 12 -- --scale 0.1 --warmup 60` ran on eight cores, with async-profiler in each node.
A node ran for about 5 ms and was then held still for 25 to 38 ms, at most 168. So no thread got over an eighth of a core, however much depended on it. The profile and the logs show this chain.

1. Late writes become debts. The sieve passed over its thousands of open questions at each answer and each beat, and four times at each tick. That took about two thirds of the thread which also hears the cuts.
2. Those gateways fell behind the cuts, and their logs were sealed. That refused more writes, which made more debts. One gateway was still being sealed again and again 12 s after the squeeze.
3. The leader was held still for about the election timeout, and was replaced. After that no gateway had its lease for over 2 s, presumably because a new leader's code is cold.
4. So every gateway ended its streams, and all queries were registered again.

The compilers took a further 27 to 29% of all the CPU. The collector took under 4%.

## The changes

The sieve lists its overdue questions once a tick, and counts them by request for the beats. Its decisions are the same.

A voter whose own timer is late lengthens its election timeout by four times that, up to the limit that full links have. It falls back after a calm second, as it does after an election.
A leader that alone is slow is replaced as before. The cost is that a leader who is lost within a second of a voter's own pause may take up to 650 ms to replace. No timer was added.

Each build ran once, with two squeezes. The later ones also have the change of [478](478-a-waking-node-on-full-links.md), so the gain of each change alone is not known. No checked answer was wrong.

| Build; withheld | Cap, cores | Squeeze | Applied | Fresh after, s | New leaders | Debts meanwhile, and in the next 5 s, cores |
|---|---|---|---|---|---|---|
| 73bc87fa; up to 21 s | 0.48 | First | 11% | Over 12 | 1 | 0.16, 0.74 |
| | | Second | 9% | 6.4 | 1 | 0.19, 0.32 |
| With the changes; 7 s | 0.39 | First | 7% | 4.0 | 0 | 0.11, 0.14 |
| | | Second | 52% | 1.8 | 0 | 0.04, under 0.06 |
| On a later main, another seed, no profiler; 8 s | 0.43 | First | 9% | 2.8 | 0 | |
| | | Second | 84% | 1.6 | 0 | |

The targets are 36% and 3 s, so **a process's first squeeze still applies far too few**. Its code for trouble has never run. The quick compiler then takes 0.19 cores, against 0.06 in the second, debts cost
three times as much, and three logs were sealed. The next step would be to let the sieve rest while results are stale anyway, as the audit does.
The need was measured while the compilers still took up to a fifth of it, so the cap is milder than it would be after a long warm-up.
All runs came before 25cf61cf, since which writes that the client has dropped keep results stale until they are made good.

## Wrong guesses

The simulation got a container's quota, with receipts that wait for it. That was not committed, since it cannot show the cause: it charges nothing for the sieve's passes or for compiling.

| Guess | Trial, simulated | Result |
|---|---|---|
| Late receipts close the links' windows | Least windows of 32 KB and of 8 MB | 39% and 41% applied |
| Each hop waits for a period, so leases run out | Periods of 100, 200 and 300 ms | 39, 37 and 37% applied, and one new leader |

Those runs had the least windows of writes divided by 100, to suit their thin load. `PerMethodTrapLimit=0` was not measured again; [52](52-full-load.md) found that it costs a core all the time.
