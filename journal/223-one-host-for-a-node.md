# One host for a node

About 225 of a cut's 330 messages went to or from hosts, since each of a node's three threads had its own feeds and its own sessions with the gateways. Each thread also woke for each of them.

## Options

| Option | Messages for a cut on five nodes | When the load rises |
|---|---|---|
| A host for each thread | 225 | |
| The same, with placement using further threads only when the first is busy | 75 while it is light | A region must be built on the next thread, which takes seconds |
| One host, which forks its regions over helpers | 75 | The next round has more threads |

The third was built (`13f9ac2`). A burst, a backlog and a takeover all need more threads for a moment only. Within a node the work now also balances itself, so placement balances nodes.

Its price is that results from helpers are recorded and copied once more, and that the host waits for its slowest region. In a profile of the full load at `7bae2e2`, where each node needed two threads, the fork, the wait and the replay took 0.08 cores, and recording about 0.03.

## Smaller changes

- **Regions that stand by come after the results have left.** They were 7% of a host's time in that profile.
- **A later host settles fewer anchors.** It used to settle one for each 100 ms of its backlog, so the cost of a backlog grew with its length. It now takes those whose number divides by a power of two that follows the backlog's length. Two late hosts thus still have snapshots in common.
- **Writes are not refused for a host that its queries make late,** for the first 1.5 s. Before, any lag of the median host counted.
- **A host that is short of time no longer sorts all its queries** every 100 ms, to find few or none to end. It ranks 500 of each region. The scan for the dearest, 6 ms every 2 s, is now spread over the regions. Both were found by reading, and their gain was not measured.

## Faults of growing length

Five nodes on eight shared cores, `shortage` at scale 0.12, one run at `cc81c3e`. No answer was wrong.

| Fault | City-seconds | p99 of the worst second | p99 under 100 ms again |
|---|---|---|---|
| One node frozen for 0.3, 1, 2.5 and 5 s | 0.0002, 0, 0 and 0 | 238 to 360 ms | In the second after the freeze began |
| All five frozen for 1.5 s | 1.4 | Over 1.3 s | Within 2 s of its end |
| One node at a tenth of its CPU for about 6 s | 0.006 | 355 ms | Within 1 s of its end |

After the freeze of 5 s the node lost its regions three times in 1.5 s. The likely cause is that it loaded the new ones from its own copies, which were as old as it was and about to be replaced. A host that loses its regions now asks only for what is newer.

`shortage` at the full load refused 1.4 million writes at `7ee5d68`, and none in its measured time once writes no longer waited for queries, on another machine. It was still stale for 6 s after the free cars returned. The gateways left most hosts at once then, and no host ended a query. The cause was not found.

## How many boxes

With threads shared, a node no longer needs two boxes for each.

| Trial | Result |
|---|---|
| Boxes for two threads of each node, and more only as the load shows (`43d3d55`) | The first map is drawn before the load shows, so it stayed half as fine as wanted. In `PlacementTest` with much noise, its large boxes passed for crowds: 28 regions were built in three steady minutes, against at most 2. |
| One box a thread, on real machines | 43 cores against 50 at 1,000 nodes, and about 23 against 26 at 200, with the same waits. One run each. |
| One a thread, and up to 32 spare ones (`f675732`) | Kept. A small cluster has its two, and a large one has one. |
| More boxes wherever one takes over 6% of a thread | On 1,000 real nodes, hosts that were cold or waited for a core looked busy. The map doubled, and the p99 was 290 ms against 160. The extra boxes are now 128 at most. |

With one box each, a cluster that doubles would leave hosts empty, since no box is yet 1.8 times too large. So while a quarter of the boxes are lacking, 1.5 times is enough.
In the model, a cluster that grows from 100 to 1,000 nodes in 36 s under the full load is whole, with every node loaded, half a second after the last has joined. Its busiest node has 2.5 times the mean then, and 1.9 times 10 s later. It builds 3,000 regions to end with 1,600.
