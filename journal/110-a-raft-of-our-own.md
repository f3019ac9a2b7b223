# A Raft of our own

## The problem

With MicroRaft 0.9, a change of voters could commit two logs. It commits with half of an even roster, and elects by a majority of
an uncommitted odd one. Two partitions in a row were enough: `VoterChangeTest` failed in 57 of 100 seeds that replace one of
three voters, and in 25 of 100 that replace one of five. It also swallowed an `Error` from the state machine.
That made six rules [amended from outside](05-raft-library.md), through the internal state of a library that is little maintained.

A lost leader also has to cost under 200 ms now, even one that sends but cannot hear, or that is only short of CPU.

## Options

All with three voters. The first two ran in `ConsensusDrill` at the same time, on cores of their own: an entry of 500 bytes every
20 ms, four or five runs of each fault and two of the costs. Ratis was not built in. Its figures are from an earlier trial with
another program, at 100 entries a second, and its CPU is the whole process's.

| | MicroRaft, amended | Our own | Ratis 3.3.0, timeout 100 to 200 ms |
|---|---|---|---|
| Lines in the package | 2,230 | 2,302 | About 1,300 for seats and recovery, and an adapter |
| Of those, Raft or its adapter | 1,070, and 152 classes of the library | 1,021 | |
| Runs in the simulation | Yes | Yes | No: its own threads, clock and files |
| Gap, leader killed or paused, ms | 306 to 533 | 106 to 111 | 220 to 378 |
| Gap, leader cannot hear | 523 to 623 | 126 to 128 | Not run. Without a majority it led on while it had entries. |
| Leader with a tenth of the time | Stays, with gaps of 106 ms | Replaced within 435 ms | Not run |
| Gap at a hand-over, with the 20 ms between entries | 22 to 54 | 21 to 23 | Not run |
| Commit, p50 | 0.8 ms | 0.6 ms | 1.7 ms |
| CPU for an entry, leader and follower | 640 and 500 µs | 360 and 280 µs | 1,300 and 1,150 µs |
| Allocation for an entry, with the transport's | 8.7 and 5.4 KB | 6.1 and 4.6 KB | Not measured. A process took 130 to 260 MB. |
| Turns of the thread for an entry | 5.3 and 1.4 | 3 and 1.3 | Not measured |

The amended library is in the commit "Commit only with a true majority of an even number of voters". Its timeout could have been cut
too, which would close much of the gap for a killed leader. The order of succession, the deaf leader and the backing off would each have
been one more amendment.

Ratis is well kept, and would be the choice if the simulation could run it. Without that, the part that all promises rest on would be a
mock in every test of them. It would also need the same 1,300 lines, since it lost 303 committed entries to a rolled-back disk, and
a migration of the files.

## Choice

Our own, written from the Raft paper and Ongaro's dissertation. It is not shorter than the wrapper was, but nothing stands behind it.
It is small because it needs no clients, reads, chunked snapshots, pipelining or threads. The files are unchanged: 1,000 groups that 0.3.0
left with a power cut, many during a change of voters, all went on with every committed entry.

The risk is that nobody else runs this code. So the tests were themselves tested, by taking out one rule at a time:

| Without | Seeds of `SafetyTest` that fail, of 4,000 | |
|---|---|---|
| One vote in a term | 599 | |
| A sync before each answer | 320 | |
| A restarted voter's floor under the logs that it elects | 321 | |
| More than half for a commit | 280 | |
| One change of roster at a time | 140 | |
| One more answer than a majority, at a restart | 82 | |
| Taking the highest term at a restart | 2 | |
| Committing only by an entry of the leader's own term | 0 | `RareOrdersTest` fails |
| The fence against an unheard leader | 0 | Likewise |
| Hearing all of four voters | 0 | Likewise |
| Sitting out the next term | 0 | Likewise |

So chance alone would have missed four of eleven, and the search is random, not exhaustive. With every rule in place, 100,000 seeds of `SafetyTest` pass.

## What the rewrite found in the old rules

The first two came from writing down why a restart is safe. They were shown on the new code with the rule taken out, not on 0.3.0.

- A restarted voter took three answers of four if one came from a leader. That leader may have been deposed by two voters of the roster before.
- With one of five unheard, it could vote again in a term in which that one held its forgotten vote. It now sits out the term after
  the highest that it heard of, until all have answered. A candidate cannot be further ahead, since its canvass teaches its term to a majority.
- One seed in about 30,000 ended with no leader. A learner had an entry that only a since wiped leader had, and an earlier leader counted it
  as a voter. It refused every candidate and could not stand. Learners now get only committed entries.
- A sole voter wrote its [note of growth](41-a-note-outside-the-disk.md) up to 50 ms late. That showed once growing took less than that.
