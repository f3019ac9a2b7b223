# A region could keep objects from before a gap in its feed

**How it was found.** By reading `RegionFeed`, and then with a scripted test. No run has shown it.

**Cause.** A loading region that changes its source may be sent a shard's first slots twice, and the longer run may overtake its changes and wait.
If the host then missed some changes, it forgot what it had received. But the waiting run began at slot 0, so it still applied after that gap.
At a second gap the host believed that it held nothing, and dropped nothing. The new contents of those slots were then skipped as already loaded,
so an object that had moved or left during the second gap stayed as it was.

**Fix.** A run now counts from the first slot that was lacking when it arrived. So it follows on the runs before it, and a gap that spoils those spoils it too.
This takes the place of the trimming in 65755fe5, which came only when the run was applied. `RegionFeedTest` has both cases.

**Cost.** None.
