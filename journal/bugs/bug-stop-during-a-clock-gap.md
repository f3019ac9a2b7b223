# A stop took no time while snapshots were ahead of the clocks

**Found by** the independent test of data and clocks, run by a model. Three nodes started two days ahead, and their clocks
were corrected. They were then stopped for 14 s under right clocks. A report from before that stop showed an age that was
12.9 s too small. After a stop of an hour, cars with a minute to live would have been back as if just seen.

**Cause.** Snapshot time starts from the clocks, but never before the last snapshot. So each stop was taken off the gap,
which lasts 40 days here.

**Fix.** The last cut has the gap. If the clocks are still nearer to where they were then than to the last snapshot, snapshot
time starts that gap ahead of them. Fix times are read by the same rule.

Always adding the gap was not built. Clocks that had jumped to 1970, and were put nearly right during the stop, would move
snapshot time on by decades, and every tombstone would be forgotten.

**Cost.** A short stop no longer helps to close the gap. One of over half the gap looks like clocks that were set, and still
counts too little.

**Test.** `WrongClocksTest.aStopCountsTowardsAgesWhileSnapshotsAreAhead` saw 0.3 s for a stop of 37 s without the fix.
