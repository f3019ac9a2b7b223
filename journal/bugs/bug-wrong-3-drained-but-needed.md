# `drain` let go of nodes that the cluster needed

Found by the independent tests of the operator's tools and of storage, run by models.

**How it showed.** `drain` said "can be stopped" of two nodes of three, of the last healthy partner of a node, and of two nodes
beside three on one machine. They still had most votes. Once they were gone, the data was out of reach for good.

**Cause.** "Drained" meant that nothing more could be moved. Whatever no other *machine* could take stayed, and counted as done.

**Fix.** `Drains` asks whether the rest can serve and restart without all drained nodes.

- A drain that can never end is refused before it is recorded, with the reason. Drains that are asked at the same time count against each other.
- A draining node gives up vote and copies as long as two other nodes can have them, on whatever machines. It is drained only
  once the removal of its seat is committed, and each shard has two up-to-date copies elsewhere.
- Three voters shrink to two only if both have answered since the change was wanted. The first version went by 400 ms of
  silence, and a test that killed a node just before the drain left the cluster with one live voter of two.
- The rest must be a majority of the members, lost ones included. The first version left that out, which a tester found.
- A cluster that keeps three copies must keep three voters. Sweeps aimed at copies found larger clusters drained to two voters, which one loss then stopped.
- A drained node counts towards the majority only while it answers, so it may be switched off without SIGTERM.

**Cost.** The only node of a third machine no longer keeps its vote and copies while it is drained, so `--undo` copies them back.
A cluster of three with one drained node has two voters, and needs both. A node must be added before the drain that needs it, not after.
Two tests and the simulation's check of the spread demanded the old behaviour, and now leave drained nodes out.

**Test.** `DrainTest`.
