# The floor on many machines

All runs of 260 to 265 are on virtual machines (AMD EPYC) in three zones: 24 with four cores and 176 with one, and four more for the bench. Their traffic
goes through tunnels in user space. Each figure is one run at the full load, of `rush` unless it says otherwise. Five sets of machines were used, and they differ by up to a half.

## The parts

`benchmarks/Hops.java` has blocking sockets and nothing else, in rounds of 20 ms.

| | CPU | p50 | p99 |
|---|---|---|---|
| Waking from a timer | 55 µs | | |
| A sleeping thread gets 1 KB and answers (188 readings) | 72 µs, from 15 to 201 | | |
| There and back, 100 bytes | 133 to 158 µs at the caller | 1.1 to 1.9 ms | 4.5 to 7.4 ms |
| There and back, 200 KB | 256 µs | 8.4 ms | 13.7 ms |
| To 13 hosts and back | 12 µs for each | 1.8 ms | 8.6 ms |
| To 140 hosts and back | 6.3 µs for each | 5.6 ms | 17.9 ms |
| A sync of 200 bytes; of 1 MB | 0.16 ms; 2.9 ms | 1.2 ms; 4.2 ms | 1.5 ms; 5.7 ms |
| The tight loops of the whole load, with five nodes' rounds | 1.34 cores | | |

## The floor

This is calculated from those. A host gets one message and sends one in each round, which is 85 µs with both far ends, and it answers the leader's polls.

| | Round | Cores | Freshness p50 | p99 |
|---|---|---|---|---|
| 200 nodes | 16 ms | 1.34 + 0.98 + 0.08 = 2.4 | About 21 ms | About 45 ms |
| 1,000 nodes | 47 ms | 1.34 + 1.78 + 0.20 = 3.3 | About 37 ms | About 80 ms |

The p50 is half a round, twelve hops and two syncs. The p99 adds the rest of the round and the tail of a wide fan. The tight loops ran with warm caches on one
thread, which no host of a large cluster has.

## Why we are far above it

**A host's round takes about 1.1 ms, whatever it carries.** With 620 rows it took 1.05 ms, with 340 it took 1.14, and with 190 among 1,000 nodes 1.15 to 1.5.
The profile has no peak. Of 72 ms a second on one of 186 hosts, 30 are the index, 8 are reading parcels and orders, 9 are building and sending frames, 6 are sockets,
and the rest is spread thinner still. The machine sleeps for 93% of the time, so we take it that each round starts with cold caches. There are no counters to show that.
So cores go with hosts times rounds: 12.4 of 23 cores at 200 nodes, and 26 of 43 at 1,000.

| Tried | Result | Kept |
|---|---|---|
| One box for each host, not two | 43 cores for 50 at 1,000 nodes. At 200 the hosts cost the same. | Yes |
| Rounds of 47 ms at 1,000 nodes, not 35 | 42 cores for 55, and single seconds had the same p99 of 145 to 190 ms | Yes: the round grows with hosts to the power of 2/3 |
| Rounds of 29 ms at 200 nodes (before the fixed beat) | Hosts took 36 ms a second, not 70. Acks had a p99 of 83 ms. | No: the waits come first |
| The serial collector, or the small node's flags without huge pages | 76 and 74 ms a second, against 74 | No |
| Parcels as plain bytes | Not measured alone. Relays are 1.2 cores in all, half of it in the kernel. | Yes |
| Each watch at the gateway for its place | Not built. One query in six crosses a border, and neighbouring boxes lie on unrelated hosts, so nearly every host would still hear from every gateway. | |

What would close the gap is fewer, fuller hosts. Five nodes on one other machine carry the same load on 9 cores.

## The compiler

Variants ran side by side, on 44 one-core machines each. The figures are ms of CPU a second in steps of 20 s from the start of the load, without relaying.

| Flags | Steps | The work alone, at the end |
|---|---|---|
| Default | 255, 153, 99, 78, 68 | 36 |
| The first compiler only | 73, 51, 57, 54, 53 | 45 |
| Little inlining and few loop passes | 169, 98, 73, 62, 58 | 38 |
| Thresholds forty times as high | 135, 109, 86, 77, 83 | 57 |

Among 1,000 nodes the optimizing compilers took 80 cores, and the cluster collapsed. So small nodes and those on one core now use the first compiler only.

## Wrong guesses

- Messages were expected to be the cost. They are a third of it.
- The 83 ms of the acks looked like a delayed TCP acknowledgement. It was three rounds: a batch that missed its cut.
