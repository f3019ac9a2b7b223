# other-11: failover misses its times

**Found by** the earlier fault tests, run by a model.

**How it showed.** A node paused while a link between two others was broken, and all results were stale for the whole pause.

**Cause.** One gateway then reached only one running copy of some shards, so it refused writes, and that made everybody stale.

**Fix, in part.** Since the fix of [hang-2](bug-hang-2-reaches-only-the-leader.md) that gateway turns unready, and the others are fresh again within 1.5 s in the simulation.
Until then they can be stale. In a drill of ten nodes, 2% of the queries also stayed stale for a whole pause, probably those whose gateway
reached neither twin of their box. A run on ten real nodes could not be judged, since the busy machine made them stale before the fault. The other missed times need speed, and nothing was done for them.

**Test.** `ReadinessTest.aPauseBesideABrokenLinkLeavesTheOtherGatewaysFreshWithinASecondAndAHalf`.
`aPauseBesideABrokenLinkNeverMakesTheOtherGatewaysStale` shows what is left, and is expected to fail.
