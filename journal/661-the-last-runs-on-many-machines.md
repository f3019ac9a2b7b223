# The last runs of 0.6.0 on many machines

## The questions

One machine holds 200 or 1,000 processes only at a fiftieth of the load, and cannot carry more than about twice the full load. So these need separate machines:

1. What do the cheaper gateways, feeds and compiler flags gain on the 200 machines of [562](562-the-check-on-200-machines.md), with 200 and with 1,000 nodes? What do a lost leader and a lost zone cost there?
2. With the roles of [660](660-what-limits-large-machines.md), which is the highest load that 5, 15 and 45 machines of 8 cores keep fresh? Do five stay fresh when one is lost, and nine on hard traffic?

## 200 machines

One run each at the full load, with four machines for the bench and no baseline in turn. The hosts withheld 3 to 6 cores. A figure with "about" is the median of the clients' seconds, which is lower than the p99 of a whole run.

| Build | Nodes and load | p50 and p99, ms | Stale | Server cores | Checked answers, none wrong |
|---|---|---|---|---|---|
| Before the fixes below, with four sets of JVM flags | 200, `rush` | About 55 and 95 | Next to none | 30.7 | None |
| The same | 1,000, `rush` | About 108 and 190 | 0.01% | 66.7 | 17,778 |
| d50fa049 | 200, `rush` | 55, 106 | 0.015% | 29.4 | 19,684 |
| d50fa049 | 200, `mixed` 54543 | 51, 82 | 0.002% | 29.1 | 25,015 |
| d50fa049 | 1,000, `rush` | About 117 and 210 | 0.3% | 63.8 | None |

The warm-ups took 60 to 100 s, and none was clean. With 200 nodes, `rush` lost about 0.15 city-seconds in it. `mixed` had 15,000 writes refused, and without retries was stale for 11 s.
With 1,000, results were often stale and writes were refused for 10 to 15 s, with the reserve of hosts and without it.

| Nodes | Fault | Retries | City-seconds |
|---|---|---|---|
| 200, the first build | The leader is frozen for 5 s | No | 0.32 |
| | A zone is frozen for 20 s | No | 0.17, and 0.23 in repair |
| 200, d50fa049 | The leader | Yes | 0.07. The slowest second had a p99 of 595 ms. |
| | The zone | Yes | 0.13, and 0.11 at its return |
| | All are killed and started, with their page caches whole | Yes | Few writes applied for 28 s, and results were fresh after **36 s**. Without retries, 562 had 9 and 28 s. |
| 1,000, the first build | The leader | No | **Two thirds of the writes were refused until the run ended, 15 s later** |
| 1,000, d50fa049 | The leader | No | **9.4**, with refusals for 5 s |
| | One node on each machine of a zone, so all of its large ones, for 20 s | No | **Stale until the run ended, 16 s after they woke.** 6% of the writes were refused. |

**The collapse.** That run had 15 gateways by a bug of 660's first version, so a ledger node became the leader. After 4 s it found five live gateways silent, and no other live node.
Only gateways get the whole map, and a new leader sent it again with every poll until they answered. That the polls queued behind those was inferred, and not traced. One view is now on its way at a time.
In the next run no live node was found silent. It had both fixes, so their shares are not known.

What is left is presumably the manager. Warm, it takes half a core among 1,000 nodes. A new leader's is cold, and the polls that renew the leases wait behind its planning. They need a thread of their own, which was not built.

## Machines of 8 cores

One run each of bf46d1d0, after a warm-up of 50 to 60 s. The bench had five to twelve machines, and was not the limit. The hosts withheld 1.5 to 3.3 cores. No write was refused, and none of 96,080 checked answers was wrong.

| Machines | Load | p50 and p99, ms | Ack p99 | Stale | Server cores |
|---|---|---|---|---|---|
| 5 | `--density 1.5` | 82, 152 | 96 | Next to none, but 1.1 city-seconds in the warm-up | 17.4 |
| 5 | The full load. The leader is frozen for 5 s, and writes are retried. | About 42 and 64 before the fault | 144 | 1.06 city-seconds, and a spell of 1.8 s | 12.4 before it |
| 9 | `shortage` | 54, 200 | 68 | 0.17% | 20.3 |
| 9 | `mixed` 54544 | 57, 91 | 68 | None | 20.2 |
| 15 | `--density 3` | 84, 138 | 96 | Next to none | 44.3 |

The last run's final count lacked 1,185 of 12 million objects, each of which the oracle allowed to be absent by then. A run of 15 at density 2 did not start, for a fault of the script.
