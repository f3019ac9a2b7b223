# seats-2: a new leader filled a small node with twins

**Found by** an independent try of the fix for small nodes on a machine of their own, run by a model. That fix left it.

**How it showed.** The leader was killed. Within 3 s the small node was at over 150% of its memory, and new ids were refused for about 20 s. Nothing was lost.

**Cause.** `Separation` worked out that memory is lacking only once it knew every host's margin, and a new leader has never heard the dead one.

**Fix.** It finds a lack from the hosts that it has heard. One that it has not heard counts as boundless, so it cannot feign one. To end the verdict still takes all of them.

**Cost.** None.

**Test.** `SmallNodesTest.norWhileTheFormerLeaderIsDown`.
