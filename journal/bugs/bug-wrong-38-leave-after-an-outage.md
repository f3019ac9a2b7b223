# wrong-38: a fence that grew over a leaving car just after an outage gave it a `leave`

**Found by** a sweep of fresh seeds, as seed 827416, and traced by an independent review, run by a model.

**How it showed.** After a power cut and two partitions, a visit's `leave` came 193 ms before the oracle's, and named a report from 7.5 s earlier.

**Cause.** A new edition ended a wait only if the object was unexpired by snapshot time, while a write went by served time. So the outage made the car leave, unless some write came first. The oracle had the same rule, but it also judged after a mark that changed nothing, and so they differed.
By reading, a change of channel in the same put had the same fault.

**Fix.** From level 7, `Judge` asks in both places whether the visitor was present by served time when the edition came. Level 6 keeps its rule, since a replay must match 0.7.0's. The oracle now has both rules, and at level 6 alone it passes over a mark that changes nothing.

**Test.** `BilledVisitsTest.aFenceThatGrowsOverALeavingCarKeepsItThoughAnOutageCameBetween`, of which two cases fail without the fix.
