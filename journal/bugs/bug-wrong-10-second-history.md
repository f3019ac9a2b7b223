# A second history went on for good

Found by the independent test of storage, run by a model.

**How it showed.** Three seeds were drained, emptied and started out of their cluster's reach. They founded a second cluster, and both
served on after they had met. And the only voter of three nodes was rolled back, and served with acknowledged writes missing, under a clean `status`.

**Cause.** Only a sole founder that was still alone knew that it had founded twice. A rollback was found only by other voters.

**Fix, for the seeds.** All seeds are empty at a founding. So a seed that still has its founder's folder, and hears of another group
of the same seeds, is in the later one. The first version went by that alone. A tester then gave seeds that had come up empty their real folders
back, and those were marked as the second. So a seed stops only while its own group has a leader, and never if the clocks say that its group was founded earlier. It stops only for a leader of the first, so that one stray node
of a cluster that was given up cannot end its successor. It tells its voters, and marks its folder, so that a supervisor's restart does not serve for a moment.

**Fix, for the sole voter.** `SoleVoter` holds the first cut back until enough ledger nodes have named their newest step, and refuses for good if one is ahead of
the log. It goes on comparing afterwards, by snapshots. A note outside the folder covers a rollback to before there were other ledger nodes.
`status` names a sole voter. A tester found that an emptied node never named its step: its ledger reported once, before its agent ran. It now
reports until it has a view.

**What is left.** A step that only the voter's own disk had is lost with a rollback to just before it. That is the sole voter's disk
being lost, which `status` now warns of. The second cluster still serves until the two meet: it has all the inputs of a first founding.

**Cost.** A sole voter of three nodes restarts only once both others answer, as a voter of three does. A deliberate rollback of all nodes to before the
growth needs the note deleted.

**Test.** `SecondHistoryTest`.
