# What limits many large machines

## The question

At three times the full load, 15 machines of 8 cores were often stale while they used only 48 of their 120 cores ([560](560-roles-on-separate-machines.md)).
One machine cannot carry that load, so only separate ones can tell in which stage the time goes, and what the highest load is that stays fresh.
The smallest cluster for that is those 15, and four machines for the bench.

## What the runs showed

Single runs of 0adcccea in three zones, 3 ms apart, with unchecked answers. The hosts withheld 3 to 6 cores from the servers, and tunnels took 1.2 more of each machine. Cores are of the last 15 to 19 s.

| `--density` | Clients | Ledger nodes and gateways at the start | Rounds, ms | Writes | Results | Server cores |
|---|---|---|---|---|---|---|
| 2 | 4 | 6, 8 | 6 | All applied | Fresh but for a few seconds at 54 s. p99 100 to 330 ms in one client's seconds. | 35 |
| 3 | 4, three runs | 6, 8 | 6 | Refused for many seconds | Mostly stale | 51 to 55 |
| 3 | 8 | 6, 8 | 6 | Refused for many seconds | 82 to 99% stale | 52 |
| 3 | 8 | 15, 8 | 6 | All applied from 18 s on | 12 to 88% stale | 51 |
| 3 | 4 | 15, 15 | 6 | All applied | Two clients fresh at a p99 of 150 to 210 ms, and two seconds behind | About 49 |
| 3 | 4 | 15, 15 | 12 | All applied | The first client was up to 40% stale | 47 |
| 3 | 4 | 15, 15 | 24 | All applied | The same, up to 98% | 43 |
| 4 | 8 | 15, 15 | 6 | Nearly all applied from 48 s on | 60 to 99% stale | 66 |

- **Much of the staleness was the clients' own.** The servers published 25 ms after a cut while megabytes waited in some clients' sockets. Their watch threads were full at 97,000 queries each, on the slower of these machines.
  So the runs of 560 blamed the servers for too much, and the rows for longer rounds say only what those save in cores.
- **A role cannot grow once it is short.** Six ledger threads fill at about 2.5 times the full load. Copies then move with what is spare, which is nothing: in one run the nine new nodes had 3 to 5 copies each after 77 s.
- **At four times the load the machines are full,** at 5.6 of eight hardware threads. A profile at three times gave regions 15.6 cores, the ledger 12.4, the transport 4.9, the public port 4.1, queries 3.9, writes 3.3, the compiler 2.5 and the collector 3.1.

## The choice

| Option | Verdict |
|---|---|
| Grow sooner | 560 tried that. A load that rises within half a minute still outruns it. |
| Every node has every role from the start | Among 200 small nodes, each would pay for 64 ledger nodes in every round. |
| A role starts with its least number for each thread of the smallest node | Kept. Nodes of eight cores start with up to 24 ledger nodes and 32 gateways. Among many small nodes nothing changes. |

It costs cores where six ledger nodes would have done: about a fifth more, by 560.

The first version judged by the holders' threads, and a new leader took the gateways that it found for needed ones. Large nodes start first, so 1,000 nodes then kept 15 gateways ([661](661-the-last-runs-on-many-machines.md)). A role now draws back when small nodes join.

## 45 machines

Single runs with unchecked answers, on the same machines. They began with 24 ledger nodes and 32 gateways. The hosts withheld 8 to 9 cores.

| `--density` | Rounds | Messages a second from a node | Writes | p50 and p99, ms | Stale | Server cores |
|---|---|---|---|---|---|---|
| 6 | 8 ms (45d30a88) | 11,000 to 14,000 | 7% refused | 500 to 700, and over 850 | 99% | 147 |
| 6 | Half a millisecond for each gateway and ledger node | 7,000 to 10,000 | 0.02% refused | 310, 510 | 53 to 87% | 129 |
| 4 | The same | 3,000 to 7,000 | All applied | 135, 230 | 8 to 29%, mostly at two of the eight clients | 80 |

Every gateway has a batch for every ledger node in each round, and an exchange with every host. So rounds now grow with those roles. Clusters of up to eight nodes, and those with many small ones, keep theirs.

At density 6 the leader's cutter took 0.72 of a core. At 4, two fifths of the voters' time went on searching the ledger nodes' lists of batches, which are now indexed by log. That has not been timed.
What gives way next is the fixed cost of a ledger node: with one or two copies its thread took 0.4 of a core, and with eight 0.6. Ten times the load would need gateways that send their batches through fewer nodes. That was not built.
