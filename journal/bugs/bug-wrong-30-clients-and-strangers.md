# A client without the cluster's id wrote to a stranger

**Found by** [a try of the clients](../372-freshness-and-clients-tried.md). It was known bug 71, and an assumption hid it.

**How it showed.** A client started while its cluster was down and another ran at one of its addresses. That one acknowledged its writes.

**Cause.** One answer was enough to choose the cluster.

**Fix.** Without an id, all three clients wait until at least half of the given servers have answered, and all answers agree. A name needs half of its IPv4 or of its IPv6 addresses.

**What failed.** A true majority was built first. A client with two addresses then could not start after the loss of one node, or while one did not know its token yet, which broke nine cases of the Java client's tests.
One answer and one silence are all that it sees then, and all that it sees with a stranger at one of two addresses. So no rule gets both right, and only the id tells them apart.

**Cost.** A client without an id does not start while most of its servers are gone, even if the cluster serves.

**Tests.** `UnevenGatewaysTest.writesNothingToAStrangerAtOneOfThreeAddresses`, and a case each in `test_identity.py` and `identity.test.js`. `writesNothingToAStrangerWhileItsOwnClusterIsDown` has two addresses, and is expected to fail.
