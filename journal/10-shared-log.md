# One log for all of a node's copies

## The problem

At the full load on five nodes, a node has 38 copies and every one of them gets entries in every cut. An ack waits for a sync on two nodes.

## Options

A small program wrote groups of 256 KB, which is about 4 ms of that load, and called `fdatasync`. It ran twice on ext4, on a busy virtual machine with 32 cores.
These are trials of the disk alone: only the second and third rows were built into the ledger.

| A group goes to | Median | CPU for each group |
|---|---|---|
| 38 files, synced in turn | 26 and 30 ms | 9.0 and 9.5 ms |
| One growing file | 1.39 and 1.24 ms | 0.57 and 0.50 ms |
| One file that is overwritten | 0.68 and 0.75 ms | 0.33 ms |
| The same with `O_DIRECT` | 0.70 and 0.64 ms | 0.28 and 0.27 ms |

## The choice

One log, in segments whose files are reused. Commit 2e53289 has growing files. `O_DIRECT` gains too little to pay for aligned buffers and for the file systems that refuse it.

A shared log has a price: damage in it touches every copy, and checkpoints, images and deleted copies all have to be placed within it. The first plan was a position in each checkpoint.
It was dropped before it was built, because a checkpoint can be ahead of a log whose tail was lost.
Each fact now names the state that it follows: an epoch and a length. Replay applies whatever fits and skips the rest, so no position is needed,
and no mix of old, missing and torn files yields a state that the copy never could have had.
