# A clone is compared before anything relies on it

[377](377-three-wrong-answers-that-were-left.md) left a hole. A copy that a bug or bad memory had changed stayed for good if both others
were rebuilt from it between two comparisons. Draining two nodes did that. So did replacing two disks in turn, each time after `status` showed no problem.

The cause was that a clone counted as a whole copy once it had caught up, though it was no evidence of anything. Now a clone asks its peers to digest a step
250 ms ahead, and asks again every 2 s until it is confirmed. Until then `status` and drains do not count it, and the manager drops no working copy for it.
A copy that is silent or stuck can still be replaced, since it has nothing to compare. Otherwise a dead node would stay listed for ever.
The first build never confirmed a clone whose link to the third copy was bad, which two existing tests caught. So a copy now passes on both the ask and its verdict.

| Option, not built | Why not |
|---|---|
| Compare before the image is installed | Repair would wait for a third copy that may be down. |
| Keep the log for an absent copy until it has been compared | The log would have no bound. |
| Compare a stranded copy's old table with the image | It shows a changed place or tag, but a changed mark looks like a missed write. |

That last case is now an assumption in `docs/promises.md`: a changed copy is not the only up-to-date one when another is rebuilt. It takes a fault on each of the three.

A rebuilt node has 38 clones, and at the old pace of 4,096 slots a tick their digests would have taken a minute with 4 million ids.
So the digest hashes a record's numbers directly, and no longer a protobuf message of them. A tick takes 32,768 slots, and the regular comparison of such a fleet comes every 64 s, not 256.
These paces are calculated, and no run here was timed.
