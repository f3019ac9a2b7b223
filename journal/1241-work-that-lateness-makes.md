# Work that lateness makes

## The problem, and how we knew

`ShortageTest` fills the links to 80% and pauses a node for 3 s (K106, [1001](1001-why-full-links-do-not-recover.md)). Counters for each cause of a repeat showed three loops. The load is 20,000 writes and 1,800 kB a second.

| Loop | At its worst, each second | The rule now |
|---|---|---|
| After 120 ms without a cut, a gateway takes all its writes for failed, and asked about each. They were only slow, and no retry had sent them elsewhere. | 2,300 kB of questions | A ticket gives one write until that is found. It cannot close without it. |
| It repeated eight questions in each tick, at three copies and through a witness. | 2,000 messages | A way gets a repeat once it has answered, or after 100 ms. While a sender's word makes the space stale anyway, one question goes one way. |
| Clients repeated late requests at other gateways, and named waiting writes, though all gateways were as late. | A fifth more writes, and a seventh named | Neither is done while all other gateways take over 250 ms. A silent one still loses its requests. |

## Measured

The p99 of freshness, in seconds, for the test's seed. Each row adds to the one above. Small changes move a run by a second or so.

| | As the pause ends | 5 s later | 10 s later | Least applied in a second |
|---|---|---|---|---|
| Before | 2.1 | 3.9 | 8.1 | 1,600 |
| One write of a ticket, and a first form of the client's rule | 2.0 | 2.2 | 3.6 | 10,000 |
| All, as committed | 1.4 | 2.7 | 3.0 | 4,600 |
| Nearly that build, on this seed and two others | 1.1, 1.4, 1.7 | 1.6, 2.9, 3.1 | 1.7, 4.5, 4.4 | |

The backlog grows about a third as fast, but **it does not recover either, and the test still fails.**

## What stands in the way

- **K106.** After the pause, copies that lag make hosts read their feeds from other nodes, and fetch batches from peers. Feeds rise from 170 kB a second to 300 or more, and peers send 200. That is more than the two fullest links have spare: the leader's, and that of the node which keeps all shards. So further copies lag. Repair and feeds would have to yield to those two links by name.
- **K30.** In `DrillTest`, a tenth of the CPU applies nothing for 3 s, and its clients retry everything. The load takes a third of the cores, so at its usual cost that backlog needs 1.3 s of all of them. The test wants 1 s. Results are fresh after 4.2 s, before these changes and after: little applies in the first second, and then the hosts' threads are full. Its second case, with CPU withheld in bursts, was not looked into.
- **J4** did not show. Eight spinning processes of the idle class shared four cores with three nodes at `--scale 0.03` for 15 s, and nothing was stale. The job that showed it also filled caches and memory. It was not tried at the full load.

## A node that returns

Such a node's first word races its first finds, and `FailedWritesTest.andMakesNothingStale` looks only every 20 ms. Looking each millisecond, the earlier build was stale in eight of eleven absences, for up to 40 ms.
Two changes keep that test passing, and shorten the spell. The node speaks as soon as all is found, and not 40 ms later. And the sieve asks as much more as it has found in that tick, so 45,000 writes take 10 messages and 17 ms, where they took 20 and 22.
The race remains, as `DrillTest` shows.
