# loops-2: a new leader still filled a node of half the size with twins

**Found by** an independent try of the fix of [seats-2](bug-new-seats-2-new-leader-fills-a-small-node.md), run by a model. That fix left it.

**How it showed.** Two nodes of 400 MB shared a machine, and one of 180 MB had another. After the leader was killed the small one was at 140%, and new ids were refused for 7 to 13 s.

**Cause.** Without the dead host's memory, its machine had less than the 70% from which twins may stay together.

**Fix.** A host that has not been heard is taken to be as large as the others of its machine or zone. To drop the share from the rule meanwhile was tried first, and failed `PlacementTest`.

**Cost.** None.

**Test.** `SmallNodesTest.norIfThatOneMadeUpItsMachinesShareOfTheMemory`.
