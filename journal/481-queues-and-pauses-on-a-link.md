# Telling a link's queue from a pause at its ends

This amends the windows of [380](380-backlog-and-precedence.md).

**Problem.** A link could always have 32 KiB in flight and 64 KiB waiting. Under 10 Mbit/s that is seconds of results, which nothing can merge. But a late receipt may also mean that a thread was paused, and then a small window starves the peer.

| Option | Result |
|---|---|
| Judge only by how much arrives at once | Mended the narrow link. A peer that runs every 20 ms got a tenth of its bytes, which the old code had delivered. I had wrongly suspected the old code of that. Not committed. |
| 64 KiB, halved by each late receipt (1fe2e74e) | The larger start lost packets as a squeeze began. A link that stalls again and again fell a second behind. |
| 32 KiB, which also grows when late bytes arrive together (3b869c87) | Passed both. On 15 separate machines, pauses and steal made some receipt late all the time, so repair rested and moved 0.4 MB/s. |
| **Only a delay that stands is a queue** (b1e43e8a) | It counts once receipts are late for asks that left well after the first late one. With 50 ms in place of 24, repair took over a tenth of a full link. Not run again on separate machines. |

What may wait for a link is now at most its window. A link's own time is taken from a small first piece, since a large one's own transfer passed for distance and made the window grow.

In the simulation, a gateway's link of 7.6 Mbit/s is fresh within 0.2 s of a squeeze's end. It had missed a limit of 1 s.

**Cost.** With less waiting at the link, batches gathered to a quarter of a second's worth. So on full links a batch is at most an eighth of the window.
