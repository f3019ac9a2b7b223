# A change of voters must not use up the one bad disk

## The problem

About one simulated seed in 100,000 ended with no leader. Both that were found, 3029627 and 4061771 at `ecaa409`, had one
cause. A voter had been away for 8 s, and its replacement was ready. A second voter was wiped, and the leader, which had
not missed it yet, logged the removal of the first. That left the leader and the wiped seat, and the first voter's return
could not help.

## Options

| | If a second voter is wiped during the change | If the lost voter never returns, and another restarts during the change |
|---|---|---|
| Remove, then promote, as at `1192157` | One of two seats is left, for good | Recovers, once the removal is logged |
| Promote, then remove | Three of four seats, once the lost voter returns | Waits for the lost voter's address to answer |

The first order had been chosen for the last column. But a restart waits just the same during the 8 s before the change,
and an operator can end that wait with an empty node. Nobody can end the other. So the leader now promotes first.

A test spoils a disk as the leader sends each step of a change. It failed in 13 of 200 seeds with the old order, and in none
of 4,000 with the new one.

Reading for other ways down to two seats found two, which no seed had shown:

- An offer of a new seat was taken as proof that the old one was lost. A late offer from an earlier process could unseat
  a voter that was only paused. An offer now names the roster that it answers.
- `status` counted a voter whose promotion was not yet committed.

## A sole seed on an old disk

It leads alone if it is cut off, and [nothing can prevent that](../docs/consensus.md#one-or-two-voters).
A flag for "may lead alone" was considered. It would have to be removed when the cluster grows, which is the same duty as
adding seeds, and a cluster of one would not restart without it. Refusing to grow until the node has seeds would cost
every such cluster a restart.

What could be fixed was the meeting afterwards. A voter gives up its seat when a leader with a newer log does not list it,
and the lone node's log can be newer. So it could make the true cluster drop its logs. A later entry never has an older
roster, and by that both sides now know which of them is wrong.

## One rule for placement

Votes and copies each had a special case for two machines, and some seeds ended with two on one machine and nothing in
`status`. Each case chose only among the willing nodes, and then guessed which of the others to keep. Now all nodes are
candidates, in one order: the least used machine, then willing before resting before draining, then zone and load.

This also gives a cluster on two machines a third copy, which it used to lack. That is safe since copies on one machine
count as one towards a commit.

## Five voters from five nodes

With three voters, five nodes stopped when the wrong two were lost, and after a power cut they needed all three back.
Five voters mend both. Two voters cannot be let restart alone instead: they cannot tell that one of their disks was rolled
back past an entry that only it and the third had.

The cost is the sequencer threads' CPU on all five nodes together, user and system, at the full load on one machine.

| Voters | Runs | Cores |
|---|---|---|
| 3 | 3 | 0.28 to 0.31 |
| 5 | 4 | 0.40 to 0.42 |

The runs were on different commits, so a tenth of a core is an estimate. The cluster used about 13 in all.
