# seals-1: where a commit took over 120 ms, one short fault left all results stale for good

**Found by** an independent try of the fix of [heart-1](bug-new-heart-1-refused-batch-looks-fresh.md), run by a model. That fix caused it.

**How it showed.** With slow disks or a distant gateway, two pauses of 0.4 s left results stale for as long as writes kept coming, though all of them applied.

**Cause.** A gateway went on counting as refusing while any live request had waited for 120 ms, and under a steady flow one always had.

**Fix.** Only requests count that were let in amid the refusals. The same two pauses then cost 2.3 s.

**Cost.** None.

**Test.** `NarrowLinkTest.butNotForLaterWritesThatAreOnlySlow`.
