# writes-3: one car's buffered reports hold up the whole feed

**Found by** an independent test of the fixes to the write path, run by a model. The fix of wrong-6 caused it.

**How it showed.** 7,200 reports of one car, every second one with tags, took 30 s in place of 0.4, and made all results stale.

**Cause.** Each plain report after a tagged one cost a round trip.

**Fix.** In all three clients, once such a chain has proved long, reports with tags go ahead of the plain ones that wait. Those
are still sent afterwards, so the object ends as it would have, even if a tagged one is invalid or was refused for a while. Marks
and removals are never overtaken.

**Cost.** The overtaken reports end as `superseded`. A chain of marks or removals still takes a round trip each.

**Tests.** "Reports that take turns to have tags need few requests", in `OrderTest`, `test_failures.py` and `failures.test.js`.
