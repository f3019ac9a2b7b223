# retry-1: once a dead node was removed, a small one was filled with twins, and all claims were refused

**Found by** an independent try of the fix of [loops-2](bug-new-loops-2-unheard-leader-hides-a-lack.md), run by a model. That fix held only until the removal.

**How it showed.** Two nodes of 400 MB shared a machine, one of 180 MB had another, and they held 400,000 cars. One large node was killed. After its removal the small one
got a twin of every box and went to 160%. Every claim was refused for memory from 12 s on.

**Cause.** Twins stay together only on a place with over 70% of the memory. The node that was left had 69%.

**Fix.** From 55% they also stay together, if a copy of everything would take the rest near the 140% at which marks are refused.
The small node now gets no region. Its copies of all shards and the gauge's allowance for regions still count as 133%, where some shards are at their limit:
4 of 15 claims were refused, in both of two runs. That is the documented limit of a cluster that lacks memory.

**Cost.** In that case a box has one region, and `status` says so.

**Test.** `SmallNodesTest.norIfThatOneMadeUpItsMachinesShareOfTheMemory`, for 30 s.
