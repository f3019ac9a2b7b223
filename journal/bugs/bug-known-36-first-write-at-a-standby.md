# known-36: a node that stands by can refuse a first write

**Found by** a model's reading of the documents' own limits. **It is open.**

**How it shows.** The first write over plain HTTP, at a node that has had no caller for a minute, may be `refused` with no fault. A retry applies.

**Cause.** The gateway leaves time for such a node's writes only while it has a link from it. That write arrives before the link does, so results
may have been called fresh without it.

**Not tried.** Every such node would have to keep its link for good. All pongs would then come 150 ms later in any cluster with a
node that stands by, which takes that much from every failover's 500 ms. The refusal loses nothing, and a health check prevents it.

Nothing cheaper keeps the promise of freshness. A subscriber whose ping was answered just after the write arrived counts its result
fresh for 500 ms, whatever becomes of its connection, so that write must never apply. For the node to send it again by itself would be
to stop counting its time there.

**Test.** `BalancerTest.theFirstWriteAtANodeThatStandsByApplies`, which is expected to fail.
