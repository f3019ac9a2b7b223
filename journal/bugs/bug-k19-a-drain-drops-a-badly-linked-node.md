# A leader's drain dropped a node behind bad links

Found by an earlier independent test, run by a model, as part of hang-24.

**How it showed.** A node had bad links to both other voters. The leader was drained, and its successor removed that node, so the cluster was smaller than its operator knew.

**Cause.** A drain was refused for a bad link only if the rest could not serve at all without one of its ends.

**Fix.** The drain of a node that may vote is also refused if every other such node has a bad link to one that stays. The refusal names a link.

**Cost.** Such an operator must first mend a link, or drain one of its ends. A stop is never refused, so a stopped leader still costs that node.

**Test.** `DrainTest.norOneThatReachesNoOtherVoter`.
