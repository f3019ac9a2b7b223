# Millions of marks that expired together stopped a host

**Found by** a model's reading of the documents' own limits, and shown by the independent stress test.

**How it showed.** 4,000,000 objects with 64 tags each lost a mark at one snapshot. A bystander was stale for 24 s, and a
host's watchdog stopped it after 16 s in one turn.

**Cause.** A host applied all rows of one snapshot in one turn. And for each of an object's new labels, `TagLists` searched the old ones.

**Fix.** A region with over 1 MB of rows takes them in slices, each in a turn of its own, so the host reads its feeds, reports and
watches its heap meanwhile. `TagLists` flags the old labels first, so a change takes time in proportion to the labels.

**Cost.** One look at each region's queue for each snapshot. In such a backlog, the slices of regions that stand by come before the results.

**What is left.** No answer is exact between the rows of one snapshot, so results are stale while they are applied: for 11.6 s in
that case, with all five nodes on three cores. That is a matter of speed.

**Tests.** `FeedTest.labelsThatChangeTogetherReachARegionInSlices`, `HostMemoryTest.aHostTakesTurnsWithinALargeSnapshotAndItsAnswersStayExact`
and `RegionIndexTest.aChangeOfLabelsTakesTimeInProportionToTheirNumber`. Each fails without its change.
