# A gateway of the minority called old progress fresh

**Found by** the last sweep of fresh seeds, as seed 825469. It is open, and has not been tried on real processes.

**How it showed.** A cluster had just grown from three nodes to five, and one node was cut off as the voters changed. After 325 ms the partition moved, so that it had one other node, and a new leader was elected.
The gateway then sent progress that was not marked stale, and lacked a write that had been tried 506 ms before. Its snapshot was 583 ms old. Seed 827770 looks alike, with 529 ms. Seed 829040 has 524 ms in the majority, while one node's messages were held and another joined, and may have another cause.

**Cause.** Not found, and no fix was tried. The seed fails with or without [the fix for starved nodes](bug-late-3-starved-node.md).

**Test.** `SimulationTest.keepsEveryPromiseThroughTwoPartitionsWhileVotersChange` is expected to fail. It replays the seed, so a change of the cluster's timing can make it pass without a fix.
