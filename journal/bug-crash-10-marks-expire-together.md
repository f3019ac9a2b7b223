# Millions of marks that expired together stopped a host

**Found by** a model's reading of the documents' own limits, and shown by the independent stress test.

**How it showed.** 4,000,000 objects with 64 tags each lost a mark at one snapshot. A bystander was stale for 24 s, and a
host's watchdog stopped it after 16 s in one turn.

**Cause.** For each of an object's new labels, `TagLists` searched the old ones.

**Fix.** It flags the old ones first, so a change takes time in proportion to the labels. In the same case no node
stopped, and the bystander was stale for 7.5 s, with all five nodes on four cores, and for 15 s while builds shared those.

**What is left.** All rows of one snapshot still go in one turn, since no answer is exact between them. So results are
stale for that long, and a thread with several times as many such objects could still meet the watchdog.

**Tests.** `RegionIndexTest.aChangeOfLabelsTakesTimeInProportionToTheirNumber`, and
`FeedTest.labelsThatChangeTogetherReachARegionInSlices`, expected to fail.
