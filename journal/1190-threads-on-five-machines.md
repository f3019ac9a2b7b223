# Fewer threads, on five machines

## The question

[Two changes](1180-four-changes-for-a-shortage.md) take threads away from a node, and help five nodes that share a machine. That machine is full in a shortage, so the gain may be only that the nodes leave each other room.
What do they do to a node with eight cores of its own: in a shortage, and at its peak? One machine cannot tell, so five servers run `shortage` at the full load, and `rush` at twice that.

## The answer

**They help there too, and no loss of peak shows. But the hosts withheld 2 to 10 of the 40 cores, so only a large effect would.**

Five virtual machines of eight cores served, and three more shared the load, about 4 ms apart. The old build is 5f9a6f56. The new one has three actors for queries in place of five, and three helpers in place of seven.
Each run measured 15 s, and the builds took turns. No checked answer was wrong. Two runs' records were not merged, so their cells are the parts' own figures after 8 measured seconds.

| Load | Build | p50, ms | p99 | Stale, % | Million writes a second | Server cores | Cores withheld |
|---|---|---|---|---|---|---|---|
| `shortage` | Old | 146, 136, 202 | 1139, 1536, 1792 | 25, 26, 93 | 2, 2, 2 | 16.8, 15.6, 18.5 | 7.2, 6.4, 7.9 |
| | New | 83, 105, 67 | 328, 688, 314 | 0.6, 4.0, 0.8 | 2, 2, 2 | 14.8, 15.0, 14.7 | 5.3, 6.4, 4.1 |
| Twice `rush` | Old | (450), 235, 1587 | –, 1050, never | –, 78, 99 | (4), 4, 3.1 | (22), 22.3, 23.1 | 3.7, 2.8, 4.7 |
| | New | 653, 352, (930) | 6451, 3379, – | 90, 65, – | 4, 4, (3.9) | 22.6, 23.8, (24) | 4.3, 2.0, 5.7 |

The new build won all three pairs of `shortage`, though in two of them it lost less to the hosts. At twice the load both are stale, and both apply about all writes. The new one has the longer p99 there, in the one pair that has both.

Before these, three servers were swapped for calmer ones. With 10 cores withheld, `shortage` had been 55% stale on the old build and 54% on the new, and a further old run 47%. At twice `rush` the old one applied 3.4 million with 5.8 withheld, and the new one 2.0 with 9.5.
A first run with 13 withheld was not merged. All this took 44 core-hours.

## Each by itself

These are three rounds of `shortage` with five nodes on a quiet machine of 32 cores, on the same old build.

| Change | Stale, % | p99, ms | Failovers | Gen | Steal |
|---|---|---|---|---|---|
| None | 11, 20, 8.8 | 998, 1402, 966 | 25, 38, 23 | 1.17, 1.18, 1.12 | **0.72**, 0.07, 0.01 |
| Two actors for queries in place of four | 3.6, 1.9, 6.8 | 605, 589, 890 | 14, 10, 10 | 1.11, 1.07, 1.11 | 0.07 at most |
| Two helpers in place of five | 0.23, 0.20, 1.5 | 232, 198, 438 | 0, 0, 0 | 1.07, 1.04, 1.13 | 0.02 at most |

## The rule that was kept

Half of the cores for every node would halve the peak of a machine with [one role](842-one-role-for-each-large-machine.md). So `CoreShares` halves them only while a ledger and a host both ask, which needs no knowledge of roles. It leaves three at least, so nodes of up to three cores are as before, and `--hosts` is always granted.
This differs from what was timed above in one way. There the ledger and the host had two helpers between them, and now each may have two.

| Other option | Why not |
|---|---|
| A flag of the launcher for the common pool | It is fixed at the start, and roles are not. |
| The cores that the node's other threads leave, by their CPU time | It would grant four or five threads in the first seconds of an incident, when they hurt. Not built. |
| All cores for the actor that does most of the node's work | A host that falls behind becomes that actor. Not built. |

Actors for queries are `(cores + 2) / 3` at every size. Gateways of over eight cores were not timed.
