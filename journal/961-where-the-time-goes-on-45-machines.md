# Where the time goes on 45 machines

This answers [960](960-the-question-for-45-machines.md). **Ten times the full load does not hold: 8.3 of 20 million writes a second applied. No load that was tried was fresh at a p99 of 150 ms.**
The machines were about half idle. They waited for the few whose hosts withheld most CPU, and the cluster turned each such wait into seconds of staleness. No checked answer was wrong.

## The machines

**They were less than the full size.** The hosts withheld 36 to 69 of the 360 cores, and up to 4.9 of one machine's 8. Which machines were hit changed within minutes. The virtual network took another 32 to 36 cores.
In entry 661, clusters of 5 to 15 had at most 3.3 withheld in all. So these runs do not say what 45 machines with their own cores would do.

| Measured before the runs | Least | Median | Most |
|---|---|---|---|
| A fixed loop, s | 0.20 | 0.35 | 0.46 |
| Round trip, ms | 2.4 | 3.7 | 6.5 |
| Into each while all send, MB/s | 101 | 288 | 425 |
| Writing and syncing 500 kB, ms | 0.5 | 1.0 | 2.6 |

They were AMD EPYC VMs with 8 cores and 32 GB in three zones, without added delay. 14 GB of each were written beforehand. Options were the defaults, which gave 15 gateways, 12 ledger nodes and 18 hosts.

## Every run

Each is one run of `rush`, with 30 s measured after a warm-up of 70 to 100. A profiler ran for 9 s late in the warm-up. The first two had 24 machines for the bench.
The others had 12, and their nodes were on the 45 of all 69 machines that had met the least steal so far. Times are in ms. Seals are of live gateways, and include the warm-up.

| Build | `--density` | Withheld cores | Applied, M/s | p50, p99 | Ack p99 | Stale | Server cores | Seals | Answers checked | Objects counted, M |
|---|---|---|---|---|---|---|---|---|---|---|
| cd2be75e | 10 | 62 | **8.3** | Never | Never | **99%** | 107 | 90 | 11,731 | 2.2 of 40 |
| cd2be75e | 5 | 69 | 9.95 | 266, **1,485** | 557 | **99.6%** | 93 | 111 | 18,060 | 8.8 of 20 |
| cd2be75e | 3 | 36 | 6 | 68, **221** | 142 | **6.1%** | 65 | 28 | 17,689 | All 12 |
| cd2be75e | 2 | 62 | 3.99 | 130, **506** | 226 | **78%** | 57 | 58 | 18,517 | All 8 |
| 0.7.0, with those roles pinned | 3 | 51 | 6.00 | 84, **371** | 208 | **18%** | 55 | 4 | 18,493 | All 12 |
| 9dc839a6, which seals less and has f931a035 | 3 | 58 | 5.99 | 104, **800** | 438 | **87%** | 74 | 11 | 18,600 | All 12 |
| The same, with pinned roles and one query actor for each gateway | 3 | 51 | 6 | 138, **992** | 320 | **47%** | 62 | 0 | 18,240 | 11.9 of 12 |

Steal differs so much that only large differences between rows say anything. The bench's machines met it too: at density 3 its generator was late in 3, 15, 19 and 11 of the 30 seconds, so part of those waits is the client's.
**Three counts are incomplete.** They ended 87, 45 and 35 s after the measured time, and the bench's objects expire after 30. The oracle allowed each missing object to be absent by then, so it could not have seen a loss among those.

## The table

This is density 5, the highest at which nearly all writes applied, with density 10 beside it.

| Time and cost | Limit at 5 | Density 5 | Density 10 | How the limit was counted |
|---|---|---|---|---|
| Freshness, typical and slowest 1% | 21 | 266, 1,485 | Never | Ten hops of half a round trip, and two syncs |
| Acknowledgement | 19 | 159, 557 | Never | Nine hops and two syncs |
| One-shot query | | 164, 864 | 274, 2,022 | |
| First answer | | 168, 1,210 | 294, 1,856 | |
| Server cores | 10 | 93 | 107, for 42% of the writes | Five times the 2.0 of the [floor](../docs/benchmarks.md#stages), which leaves out the public protocol, borders and failover |
| Into a gateway, MB/s | 288 | 71 | 91 | The median link |
| To a ledger node's disk, MB/s | 500 | 49 | Up to 73 | The median sync |

A phase repeats in every round, so each machine counts with its mean. The last four rows are a snapshot's age since its cut was proposed, less the machine's clock offset.
Ten machines' offsets were not measured, and the others' were up to 40 ms.

| Phase, in ms | Machines | Half | 90% | Last | The last one's withheld cores | At density 10 |
|---|---|---|---|---|---|---|
| A write waits for its batch | 15 | 32 | 68 | 131 | 1.4 | 147, 178, 192 |
| A ledger node syncs | 12 | 2 | 11 | 12 | 3.6 | 2, 21, 42 |
| The leader has a round's batches stored | 1 | 14 | | | 0.5 | 20 to 26 |
| Raft commits the cut | 1 | 9 | | | 0.5 | 7 to 13 |
| It is applied | 12 | 30 | 46 | 48 | 3.6 | 52, and 16 and 65 s on two of 19 |
| A host has all feeds | 17 | 70 | 94 | 202 | 4.8 | 129, 216, 347 |
| Its results are sent | 17 | 78 | 119 | 244 | 4.8 | 134, 247, 403 |
| They are published, from one of two twins | 16 | 51 | 84 | 106 | 1.4 | 132, 150, 173 |

These are shares of all eight cores over the 30 s, as the kernel counts them.

| Density 5 | Computing | Sending: the node's time in the kernel, and the virtual network | Waiting for the disk | Withheld | Idle | Threads that wait for a core | The node's time by a profile |
|---|---|---|---|---|---|---|---|
| Gateways | 23% | 6% and 14% | 0 | 21% | 35% | 2.0 | Plans 24%, packing 20%, wake-ups 14%, public protocol 13%, sockets 9%, collector 9% |
| Ledger nodes | 20% | 3% and 8% | 0.8% | 17% | 50% | 0.4 | Applying 50%, feeds 21%, wake-ups 8% |
| Hosts | 22% | 3% and 7% | 0.1% | 19% | 48% | 0.4 | Index 67%, wake-ups 7%, feeds 6% |

At density 10 all machines together computed for 26%, sent for 13%, had 17% withheld and idled for 43%. No node's thread averaged over 0.73 of a core in either run.

**What they waited for** was the slowest peer of the phase before. A host needs a feed from every shard, so the middle host is fed 22 ms after the *last* ledger node has applied, and 40 after the middle one.
The middle gateway acknowledged after 169 ms, of which the phases above explain about half. No meter covers the rest.

**Why the last were last:** a slower machine, and not more work. A machine's withheld cores correlate at 0.97 with its sync, and at about 0.7 with its age in the three phases after the commit.
The last host held 1.2 million objects, half of the mean. The last gateway is the exception. It had little steal in these 30 s, but the leader found its link short, and had sealed it 22 times in the run.

## What stands in the way

1. **A starved gateway stays on duty, and makes everything stale.** One was sealed 40 times in a run, and stayed listed. Each seal fails its writes, which makes all results stale for up to 10 s.
   At density 3, 0.3% of the run's writes failed, and all was stale for 43 s on end, while the median wait was about 70 ms.
   Sealing less is not enough. In the last two runs, late writes were still the main cause of staleness, and each had a gateway with 4.7 cores withheld.
2. **Steal costs the parallel gateway more than that of 0.7.0.** Where two cores or more were withheld, its actors for queries had left for their own threads, presumably since their turns looked long.
   At density 3 such a gateway had 1.5 to 3.0 threads waiting for a core, against 0.5 to 0.8 on 0.7.0, and the cluster sent over twice the messages.
   In the last run, gateways were told that they had two cores. That gives one actor for queries and two public loops. Then 0.6 to 0.9 threads waited, none was sealed and no write failed, and the cluster took 12 cores fewer.
   But that one actor took up to 0.79 of a core, and the p99 was no better. So fewer threads are no fix, though an actor that is merely starved should not get its own.
3. **Questions about failed writes all went through the leader.** Once a witness had found a write, the sieve asked only that way. The leader then sent 157 MB/s and took 45,000 packets a second, where another host took 3,400. With f931a035 it sent 32 MB/s at density 3, as in the calmest run.
4. **Roles spread just when that hurts.** At density 10, regions went to all 45 machines in the 28th second, and their number rose from 222 to 700. The ledger grew from 12 nodes to 26, with copies that lagged by up to a minute.
   About 10 million writes a second had applied by then, and 6 to 11 after. Whether it was steal that made the hosts count as full was not traced.
5. **Gateways' links come next.** Results from hosts are the largest flow, at 69 of a report's 200 bytes. Ten times the load would need about 140 MB/s each way at every gateway, which is more than the slowest links gave.

So the machines mostly waited, and what must change is how they coordinate: no round should wait for the slowest gateway or ledger node, and a starved one should lose its role.

## Losing machines

No load was fresh without a fault, so this says little about staleness. It is one run of cd2be75e at density 2 with `--retry 5`, and 53 cores withheld. Four machines were cut off for good, 16 s apart.
All writes applied, the slowest after 653 ms, and acknowledgements never paused for over 233 ms. None of 16,008 answers was wrong, and all 8 million objects were counted.

| Lost | City-seconds | |
|---|---|---|
| Nothing, for 29 s | 3.0 | |
| A host | 0.4 in 2 s | Then a live gateway was sealed, and others after it. All was stale for 20 s, though their writes were retried. |
| A ledger node | Unknown | It fell into those 20 s. |
| A gateway | 2.4 in 5 s | Then another was sealed, and all was stale until the end. |
| The leader | Unknown | Another led within a second. The run ended 3 s later. |

## Wrong guesses

- The cut seemed to take 33 ms to commit while the sieve loaded the leader. That was an offset between clocks: the `stage_` ages subtract a snapshot from the node's own clock, and count what is negative as 0.
- Choosing the machines with the least steal gained little, since it moved.
- Density 2 was expected to be fresh after 3 nearly was. It met more steal, and did worse.
