# A drained leader handed over across a bad link, though a better successor was coming

**Found by** `DrainTest.theLeadersDrainCostsNoNodeBehindABadLink`, once another change had shifted which nodes vote first.

**Cause.** Both other voters were at the ends of a bad link, and the node that was to take the leader's seat had no vote yet. The leader handed over at once. Its successor could not reach the other voter, and removed it.

**Fix.** While its best successor has a bad link and a wanted voter has none, the leader keeps its seat, until that one can succeed.

**Test.** The same, which failed without the fix.
