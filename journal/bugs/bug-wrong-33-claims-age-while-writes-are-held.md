# A claim expired while stalled hosts held all writes back

**Found by** the independent check of a recorded history, run by a model.

**How it showed.** Both hosts of one box were cut off, and then reached only the leader. Every write was refused as overloaded until the links were mended.
In two rounds of nine, a claim that was being renewed all the time expired meanwhile, and a second ride won the driver.

**Cause.** Writes follow the pace of the latest box, and that of a box without feeds is zero. A gateway that holds all writes back sends no batch, so the leader took the cluster for idle, and let the time count.

**Fix.** A gateway's beat says that it holds writes back, which makes that time downtime. A host that is idle and has not moved for 2 s no longer sets the pace, just like a silent one.
A least pace was not chosen, since it would still have refused most of a large fleet. Idle hosts that do move keep setting the pace, as those behind narrow links need.

**Cost.** Writes can still wait for those 2 s.

**Test.** `ClaimsInOutagesTest.aClaimOutlivesTheWaitForHostsThatGetNoFeedsAndThatWaitEnds`, which fails without either half.
