# The release on many machines

This answers [1050](1050-the-questions-for-the-release.md). **No run was fresh, and every goal for separate machines that was tried is missed.** No checked answer was wrong.
At ten times the full load, 45 machines applied 9.9 of 20 million writes a second, and 13.2 million with half the steal. Their best run was three times the load, at a p99 of 408 ms and 11% stale.

## The machines

**They were less than the full size.** In every run the hosts withheld CPU, often half of some machine's cores or more, and the bench's machines met the same. Choosing the calmest gained little, since steal moved.
So these runs do not say what machines with their own cores would do, and only large differences between rows say anything.
They were VMs in three zones, about 2 ms apart, whose speed differed almost threefold. The virtual network took 0.6 cores of a host or ledger node, and up to 1.4 of a gateway.

## Every run

Each row is one run of `rush` with default options and a warm-up of 60 to 80 s. 30 s are measured, unless a note says otherwise. Times are in ms, and withheld cores are the servers'.
The bench called its own limit reached in all rows but one, that of 1,000 nodes without faults and with 8 gateways, so part of each wait is the client's.

**The code of the release, 94c87671**

| Machines | `--density` | Withheld cores | Applied, M/s | p50, p99 | Ack p99 | Stale | Server cores | Answers checked | Counted, M | Notes |
|---|---|---|---|---|---|---|---|---|---|---|
| 45 | 10 | 65 | **9.9** | Never | Never | 99% | 123 | 9,486 | 36.4 of 40 | The bench lost 27 cores, and left 5% unsent |
| 45 | 5 | 54 | 9.99 | 151, 2,099 | 461 | 85% | 97 | 18,158 | All 20 | The bench lost 15 |
| 45 | 3 | 63 | 5.99 | 119, 966 | 672 | 68% | 66 | 18,091 | All 12 | The bench lost 28 |
| 45 | 3 | 52 | 6 | 89, 408 | 183 | 11% | 61 | 18,634 | All 12 | The bench on its nine calmest machines lost 8, and was given only gateways |
| 45 | 3 | 50 | 6 | 92, 790 | 237 | 18% | 64 | 15,351 | All 12 | Much the same, for 90 s with four faults |
| 15 | 5 | 6.5 | **8.0** | 701, never | Never | 99% | 63 | 16,829 | 19.99 of 20 | 15 and 5 were among the calmest of 45 |
| 15 | 3 | 21 | 5.8 | 358, never | Never | 91% | 48 | 18,220 | All 12 | |
| 5 | 2 | 3.5 | 4.00 | 274, 1,651 | 394 | 55% | 22 | 17,533 | All 8 | |
| 5 | 1 | 3.5 | 2 | 49, 238 | 88 | 0.25% | 14 | 18,656 | All 4 | |
| 5 | 1 | 6.4 | 2 | 81, 563 | 235 | 7% | 15 | 18,445 | All 4 | |
| 200 | 1 | 27 | 2 | 79, 258 | 95 | 1.0% | 33 | 18,568 | All 4 | `--api` on the 24 large ones |
| 1,000 nodes | 1 | 42 | 1.89 | 403, never | Never | 97% | 57 | 17,175 | All 4 | The same. The gateways grew from 8 to 20. |
| 1,000 nodes | 1 | 31 | 2.00 | 82, 258 | 129 | 9% | 42 | 18,457 | All 4 | `--api` on every machine, so 8 gateways. The bench was given only those. |
| 1,000 nodes | 1 | 20 | 2 | 112, 598 | 278 | 12% | 41 | 17,916 | All 4 | The same, for 60 s with two faults |

**Earlier code, on 45 machines**

| Build | `--density` | Withheld cores | Applied, M/s | p50, p99 | Stale | Server cores | Answers checked | Counted, M |
|---|---|---|---|---|---|---|---|---|
| 1179ac69 | 10 | 33 | **13.2** | 1,056, never | 99% | 129 | 11,359 | 33.5 of 40 |
| 1179ac69 | 5 | 41 | 10 | 114, 541 | 19% | 90 | 17,841 | All 20 |
| 1179ac69 | 3 | 66 | 6.00 | 181, 922 | 90% | 70 | 18,324 | All 12 |
| With the first two fixes below | 5 | 35 | 9.99 | 234, 1,011 | 94% | 113 | 18,848 | All 20 |
| The same, three lengths of round, 90 s | 5 | 14 | 10.0 | 100, 467 | 31% | 84 | 15,322 | All 20 |
| The same, 54 s | 8 | 24 | 14.1 | 490, never | 96% | 112 | 12,456 | 27.0 of 32 |

**Four counts are incomplete,** all in overloads. Objects whose reports had been refused expired before or while they were counted, so the oracle could not have seen a loss among those.
The machines of the bench now share the count, and a fleet of over 21 million lives for 60 s. That counts 20 million in about 10 s, where 8.8 million were found before.

## Where the time goes

This is the best run on 45 machines, at three times the load.

| Time and cost | Limit | Measured | How the limit was counted |
|---|---|---|---|
| Freshness, typical and slowest 1% | 11 | 89, 408 | Ten hops of half a round trip, and two syncs |
| Acknowledgement, slowest 1% | 10 | 183 | Nine hops and two syncs |
| One-shot query and first answer, slowest 1% | | 198, 464 | |
| Server cores | 6 | 61 | Three times the 2.0 of the [floor](../docs/benchmarks.md#stages) |
| Cores for each million updates a second | 1 | 10.1 | Five machines took 7.0 at the full load, and 5.4 at twice that |

A phase repeats in every round, so each machine counts with its mean. The rows from "applied" to "published" are a snapshot's age since its cut was proposed, less the machine's clock offset.

| Phase, in ms | Machines | Half | 90% | Last | The last one's withheld cores | Half at density 10, on 1179ac69 |
|---|---|---|---|---|---|---|
| A write waits for its batch | 15 | 6 | 7 | 8 | 2.5 | 146 |
| A ledger node syncs | 12 | 1.1 | 1.3 | 2.4 | 1.9 | 6 |
| The leader has a round's batches stored | 1 | 12 | | | 2.4 | 14 |
| Raft commits the cut | 1 | 7 | | | 2.4 | 5 |
| It is applied | 12 | 17 | 18 | 22 | 1.9 | 47, and 15 s on the last |
| A host has all feeds | 18 | 27 | 36 | 41 | 3.1 | 174 |
| Its results are sent | 18 | 32 | 45 | 49 | 3.1 | 194 |
| They are published, from one of two twins | 15 | 29 | 32 | 36 | 2.5 | 158 |
| A gateway acknowledges | 15 | 52 | 57 | 66 | 2.5 | 347 |

These phases add up to about 47 ms of the typical 89. No meter covers the rest, which includes the client and its links.

| Shares of all eight cores, as the kernel counts them | Computing | Sending: the node's time in the kernel, and the virtual network | Waiting for the disk | Withheld | Idle |
|---|---|---|---|---|---|
| Gateways | 16% | 5% and 13% | 0 | 18% | 47% |
| Ledger nodes | 12% | 2% and 7% | 0.7% | 6% | 73% |
| Hosts | 14% | 2% and 8% | 0.1% | 17% | 59% |

**The machines mostly waited,** for the next round or for the phase before. **The last were last for a slower machine,** and not for more work: the last of each phase had 1.9 cores or more withheld, and the three last hosts were among those that computed least.

## What was mended

| Fault | How it showed | What the fix gained by itself |
|---|---|---|
| [Healthy gateways rested](bugs/bug-other-healthy-gateways-rested.md) in place of starved ones | Three idle gateways "kept lagging" for up to 24 s, in every run | That ended. In the next run under heavy steal, those that rested most had lost 3 to 4 cores. No gain in staleness is proved. |
| The Java client kept idle connections to nodes that stand by | Five such nodes polled their sockets to the end of a run | None was seen: see the second obstacle below. |
| Three more gateways brought regions to all 45 machines | It happened at density 5, when resting gateways were replaced. The run took 113 cores, where others took 84 to 97. | With 19 gateways, the ledger stayed without regions. With 20 at density 10, they still spread. |

Nodes that join and stand by also no longer count as gateways that are away. That was found by reading, and has no test.

**Longer rounds lost.** One cluster took three lengths in turn, 6 s each, at density 5. They save cores, but the wait is what misses its goal. The trial was two lines in `Pace`, and was not committed.

| Round, ms | Median second's p50, p99 | Stale | Server cores |
|---|---|---|---|
| 9 to 21, by default | 87, 194 | 34% | 93 |
| 28 | 97, 207 | 31% | 85 |
| 44 | 112, 217 | 36% | 79 |

## Losing machines

No load was fresh, so this is the best that there was. Machines were cut off for good, and the client retried for 5 s. All writes applied, the slowest after 941 ms on 45 machines and 960 ms among 1,000 nodes.

| Cluster | Lost | City-seconds | In | In as many seconds before |
|---|---|---|---|---|
| 45 machines, density 3 | A host | 0.9 | 3 s | 0.0 |
| | A ledger node | 1.0 | 3 s | 1.0 |
| | A gateway | 1.3 | 3 s | 1.1 |
| | The leader | 2.4 | 4 s | 0.0 |
| 1,000 nodes | The leader | 3.0 | 5 s | 0.0 |
| | A zone | 2.0 | 6 s | 0.3 |

The cuts took 0.7 s to reach all of 45 machines, and up to 3 s to reach 200, so they were not clean losses. On 0.6.0 the lost leader among 1,000 cost 9 s, without retries.
On 45 machines some query was stale for 32 s. That was not traced.

## What stands in the way

1. **The slowest machine decides, and that includes senders.** Late writes caused over nine tenths of the staleness in the best run. In the run with the least steal on the servers, two of the bench's 20 machines had lost 2 and 3 cores.
   Their writes waited for up to 1.4 s while the others' took 0.1, and in those seconds all results were stale, as they must be. A test on shared machines cannot tell this from a fault of the server.
2. **A third of the margin goes to nodes that stand by.** A gateway's proof of freshness was 244 to 288 ms old at density 3, against 60 on five machines, and results are stale at 430.
   One link from such a node to one gateway adds 150 ms for all subscribers. A client whose writes have waited tells every address that it knows, and keeps those connections for 30 s. The link then stays for another 60.
   The allowance was there even when the bench was given only gateways, and who held it then was not traced. Reading `/metrics` holds it for a second, and these runs did that at every node, mostly every 2 s.
   Leaving such nodes out of the client's list was not tried: one of them may be the only node that can hear of a wait.
3. **Above 14 to 16 million writes a second, the ledger's thread fills.** At density 10 it was 86% busy at the middle node and 99% at the last, on 2.7 of 8 cores, and one copy fell 15 s behind.
   By a profile from the end of that run, when regions were spreading, loading them was a fifth of the work that its helpers do not share. On 15 machines at density 5 it was 96% busy.
4. **Gateways' links seem to fill at the same load.** From 115 MB/s each way the virtual network stayed at 1.4 cores, and writes waited 96 to 146 ms for their batches, while the gateways' actors were half idle. No run separates this from the ledger.
5. **Among small nodes, gateways grow without their limit** if only the large ones have `--api`, since the rule looks for small nodes among those with a port. 20 gateways doubled the messages, and 1,000 nodes then never recovered.
   That was found after the code was frozen. The limit should count all members.
6. **Small hosts cost what they did.** Of 33 cores on 200 machines, the 176 small ones took 15, which is the whole goal. Among 1,000 nodes the small machines took about 23, with about one host at work on each.

## Not run

Growing from 15 machines to 45, `mixed` on 200 machines and 1,000 nodes, `--eager`, clocks that are seconds apart, and 0.7.0 on the same machines. So **these runs do not show whether 0.8.0 is better or worse than 0.6.0 there**: that met under a third of the steal on 200 machines.
