# The planner has its own thread

## The problem

A gateway serves for 850 ms from the leader's last majority. The thread that polled for that majority also planned, worked out 1,000 views and built the status.
With polls 400 ms apart, a turn of under half a second ended every lease. A new leader among 1,000 had writes refused for 5 s ([661](661-the-last-runs-on-many-machines.md)).
The refusal could then say that the leader "hears from only 1000 nodes", since it took the verdict from before the stall and the count from after.

## Options

| Option | Why not |
|---|---|
| Plan in slices | Every rule of placement would have to be resumable. |
| Separate pings for the majority | Twice the messages, and nodes that miss their polls still seek a new leader. |
| A second actor | One more event loop in each of 1,000 nodes, and every heartbeat and view encoded once more. |
| **Turns on a lane** | Kept. The lane has a thread only while its node leads. |

`Term` keeps the polls, the majority and the time. `Planning` has its own configuration and a copy of the roll, which catch up as a turn begins. One turn runs at a time, so there are no locks.
A turn goes by the time at which it began, so a stall makes no node look silent. It returns views, answers and a change, which the cutter drops if the configuration has moved on.

## What went wrong

- Views were first sent after every turn. A node that answers without taking its view, as in a rehearsal, then made an endless loop. They now go out on ticks and changes, and when a node has taken one.
- The new timing gave another node a first vote, and so showed [an old fault of handing over](bugs/bug-hang-24-successor-without-a-seat.md).

## What it gave

In `SlowPlannerTest` each turn takes 2 s. No write is refused, also under a new leader. That was the prediction.
In `drill 1000`, a lost leader left the worst query stale for 142 ms, and the longest write took 194 ms. But the drill charges nothing for planning or for new connections, so only real machines can show what is left of the 10 s.
