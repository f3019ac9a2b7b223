# `drain` let go of a node that the majority needed

Found by a tester of the fixes to membership, run by a model.

**How it showed.** Five nodes lost two, and a third was drained and stopped. The two that were left were no majority of the last ten minutes, and refused everything.

**Cause.** `Drains` counted votes, copies and room, but not members.

**Fix.** The nodes that stay must be a majority, by the rule that the leader goes by.

**Cost.** Such a drain waits for a new node, or for the ten minutes.

**Test.** `DrainTest.aNodeThatTheMajorityNeedsAfterLossesIsRefused`.
