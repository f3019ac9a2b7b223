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

## How many boxes

With threads shared, a node no longer needs two boxes for each.

| Trial | Result |
|---|---|
| Boxes for two threads of each node, and more only as the load shows (`43d3d55`) | The first map is drawn before the load shows, so it stayed half as fine as wanted. In `PlacementTest` with much noise, its large boxes passed for crowds: 28 regions were built in three steady minutes, against at most 2. |
| One box a thread, on real machines | 43 cores against 50 at 1,000 nodes, and about 23 against 26 at 200, with the same waits. One run each. |
| One a thread, and up to 32 spare ones (`f675732`) | Kept. A small cluster has its two, and a large one has one. |

With one box each, a cluster that doubles would leave hosts empty, since no box is yet 1.8 times too large. So while a quarter of the boxes are lacking, 1.5 times is enough.
In the model, a cluster that grows from 100 to 1,000 nodes in 36 s under the full load is whole, with every node loaded, half a second after the last has joined. Its busiest node has 2.5 times the mean then, and 1.9 times 10 s later. It builds 3,000 regions to end with 1,600.
