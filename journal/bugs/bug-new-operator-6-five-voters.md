# `status` missed voters that the cluster never had

Found by a tester of the operator's tools, run by a model.

**How it showed.** After one node of four was replaced under a new name, it said "has 3 voters in place of 5" for ten minutes.

**Cause.** It added the lost nodes to the present ones, which counts a replaced node twice.

**Fix.** It goes by the most members that the cluster had at once.

**Cost.** None.

**Test.** `StatusTest.aClusterOfFourThatHasReplacedANodeMissesNoVoters`.
