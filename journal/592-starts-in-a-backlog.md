# Starts in a backlog

After the loss of a node, the other hosts were 250 to 400 ms behind for over a second, so queries that had not moved went stale too.
A late host stops at two to four anchors of its backlog, and gives new parts two slices at each. The trial gave them, and loading, time only at the backlog's end. **It lost, and is gone** (9c3f87ad).

| | Slices at every anchor | Only at the end |
|---|---|---|
| A frozen node at 0.2 of the load on ten cores, in turn, city-seconds | 0.56, 0.13, 0.15, 0.11, 0.54 | 0.34, 0.09, 0.26, 0.26, 0.43 |
| Late queries in the replay of `shortage` of [612](612-how-far-to-look.md), seeds 5 and 6 | 0.51%, 0.59% | 0.72%, 0.96% |

The host withheld 16 s from the ten runs together. What the other queries gain, the waiting ones lose, and every query that moves is among those.

Another guess was that a merged snapshot uses up the budget for searching again, so that the index puts queries off. A counter showed next to none in four runs.

Half to two thirds of the time for starting goes on areas that resume, as in [490](490-a-lost-leader-hop-by-hop.md). That is the next thing to make cheaper. Each box also starts its parts on one thread.
