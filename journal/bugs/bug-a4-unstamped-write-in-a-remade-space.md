# An unstamped write could reach a remade space

**Found by** an earlier independent test, run by a model. It then became an assumption.

**How it showed.** A write without a stamp waited in a balancer while its space was deleted and made again, and applied in the new one. So did a change of fences.

**Cause.** Nothing in such a request says when it was sent.

**Fix.** For the first minute of a space that the catalog calls made again, `SpaceWrites` refuses what has no stamp of this cluster. It needs no state, so a gateway that has just started does the same.

**Rejected.** `Account.mayHaveForerunner` holds for every space that follows any deletion, so new names would have waited too. A balancer cannot stamp, since it lacks the cluster's clock.

**Cost.** A raw sender waits up to a minute for a remade space, or stamps. The clients do. Once the catalog's history of 8,192 calls is full, new names count as made again.

**Left.** A request that waits for over a minute, and the freshness of results while an unstamped write waits outside any node. Both remain assumptions.

**Test.** `RemadeSpaceTest.whatHasNoStampOfThisClusterIsRefusedForAMinute` failed before. It replaces a test that asserted the old behaviour.
