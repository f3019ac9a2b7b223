# A drain of the node that bridged a bad link cost another node

**Found by** a developer, following a lead from the independent test of the operator's tools, run by a model.

**How it showed.** Of three nodes, two had a bad link between them, and the third led. Its drain was accepted. It handed the lead to one end, which removed the other, and the drain never ended.

**Cause.** Both ends counted among the nodes that would be left.

**Fix.** A drain is refused if the rest would need both ends of a bad link.

**What is left.** Where the rest can do without one end, the drain is accepted. If the lead then goes to the other end, the first is out until the link is mended or the lead moves. `status` names the link.

**Cost.** None.

**Test.** `DrainTest.theOnlyNodeThatReachesBothEndsOfABadLinkIsRefused`.
