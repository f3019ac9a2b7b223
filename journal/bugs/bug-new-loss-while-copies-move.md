# A loss while copies move left results stale for over a second

**Found by** the simulation, in seed 921100, one of 2,000 fresh ones, and again in seed 1049 at 7243b35b.

**How it showed.** Nodes had joined, and copies were moving to them when an older node was lost. A stream's queries were then marked stale for between 1 and 2 s,
where the simulation allows 1 s. No answer was wrong.

**Cause.** Each copy that moved off the lost node made the region hosts open a new session there, and each new session restarted their wait for that node.
Copies moved every 200 ms, and a host that had lately left other sources waited 240 ms. So it never turned to a living copy.
This was traced in seed 1049. The first seed was not traced.

**Fix.** A new session restarts the wait only if the node has answered in the session before. Seed 1049 passes at 7243b35b when that rule is switched on from just after the loss.

**Cost.** A living node that is slow to answer two sessions in a row is left a little sooner.

**Test.** `FeedTest.aSilentSourceIsLeftAlsoWhileItsCopiesMoveAwayOneByOne`. It was not shown on real processes.
