# Stuck cuts, stuck threads and lone upgrades

## Cuts that never resumed

While a shard stores nothing, the cutter must keep every step, so after 3,000 it stops. A ledger node reports only to the cutter that sent it the
newest step. One that came back after 11 minutes missed the cut that admitted it, because it was still reading its disk. Each then waited for the other.

| Option | |
|---|---|
| Go on cutting, once a second | The state grows without a bound, and every Raft snapshot holds it. |
| Cut whenever a ledger node has not reported | The same, if its link stays broken. |
| Repeat the newest step, and let a repeat name the cutter | Chosen. It keeps nothing. |

While the cuts are stopped, reads are refused too, and their message speaks of the majority.

## A stuck thread

A gateway's query thread looped for ever while its agent answered every poll. A deadline on the clock would also stop a process that was frozen and resumed.
So the watchdog counts its own looks, 4 s apart: a frozen process misses one, however long it was frozen. A node was frozen for 25 s, and lived.

Loops are given a task and must get to it within four looks, which costs nothing in a turn. A lane's job may rightly take minutes, so a lane counts as stuck only
after two minutes without any CPU time. A lane that spins is therefore not found.

## A node that is upgraded alone

It converted its folder at the start, and could then neither join nor go back. Asking only the seeds fails for a cluster that grew from one node, whose
first node is its own sole seed. So a voter also reads the roster from its Raft file, without writing. It waits for a majority to answer in this wire version,
and for nobody to answer or call in another. Earlier releases hang up without a word, and that is taken as their answer.

It waits and does not exit, since in a true upgrade the nodes start in any order. With two nodes of `603d8c6` running, the third logged what to do and its
files' checksums stayed the same. Once the two were restarted on this release, all three converted and `status` was clean.
