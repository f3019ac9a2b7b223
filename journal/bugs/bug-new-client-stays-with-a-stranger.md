# A Java client stayed with a stranger that had answered first

Found by reading.

**How it showed.** A client started while its cluster was down, and another cluster ran at one of its addresses. It wrote to that one, also after its own was back.

**Cause.** After half a second it settles on the only cluster that has answered. From then on it asked only the addresses that this one advertises.

**Fix.** Until over half of the given addresses have named that cluster, it goes on asking them all. If one names another, calls fail and say so, until most agree. Streams to the cluster that it has left end.

**What is left.** Until then it cannot tell the stranger from its own cluster with some nodes down, in which it must work. Tokens or TLS tell them apart.

**Cost.** A client that has only ever reached half of its addresses stops working if a stranger takes another, as it would have at its start.

**Test.** `UnevenGatewaysTest.leavesAStrangerThatWasTheOnlyOneToAnswerAtTheStart`.
