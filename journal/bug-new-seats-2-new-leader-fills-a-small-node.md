# seats-2: a new leader fills a small node with twins

**Found by** an independent try of the fix for small nodes on a machine of their own, run by a model. That fix left it. **It is still open.**

**How it shows.** The leader is killed. Within 3 s the small node is at over 150% of its memory, and new ids are refused for about 20 s. Nothing is lost.

**Cause.** `Separation` works out that memory is lacking only once it knows every host's margin, and a new leader has never heard the dead one. No fix was tried.

**Test.** `SmallNodesTest.norWhileTheFormerLeaderIsDown`, which is expected to fail.
