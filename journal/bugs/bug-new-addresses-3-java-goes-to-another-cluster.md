# addresses-3: one pause moved a pinned Java client to another cluster at its name's second address

**Found by** an independent try of the fix of [names-1](bug-names-1-only-first-address.md), run by a model. That fix caused it.

**How it showed.** Another open cluster ran at the second of a name's two addresses, and the first node paused for 6 s. After that, 101 of 101 acknowledged writes were not in the real cluster.

**Cause.** Turns went by address, and the choice of a cluster by the given name. One reply from one address spoke for the whole name.

**Fix.** A name leads to another cluster only once over half of its addresses have named that one. An address that refuses connections counts as the next does, since gRPC goes on to that one.

**Cost.** After a restore into a new cluster, a client asks several addresses before it goes over, and does not while half of them are silent.

**Tests.** `SeveralAddressesTest.anotherClusterAtOneOfTheAddressesIsNotTakenForASuccessor` and `oneAtAllOfThemIs`.
