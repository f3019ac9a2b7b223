# seats-3: two clean restarts of a large node filled a small one for good

**Found by** an independent try of the fix that lets small nodes stand in, run by a model. That fix caused it.

**How it showed.** A large node was restarted by SIGTERM twice in 15 s. A small node that was at 94% got all its copies, and every new id was refused from then on.

**Cause.** As in [seats-1](bug-new-seats-1-rolling-restarts.md), a node was given up at once at its second start, even if it then committed.

**Fix.** That of seats-1. Besides, a node is given up only once it has looped for 8 s, as long as a silent or stalled one is waited for, and only while it stores nothing.

**Cost.** Where third copies wait for room, a real loop stops writes for 8 s longer.

**Test.** `SmallNodesTest.butNotForOneThatIsRestartedTwiceAndThenWorks`.
