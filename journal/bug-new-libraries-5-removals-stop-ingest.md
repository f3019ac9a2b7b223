# libraries-5: one object's burst of removals holds up the whole feed

**Found by** an independent test of the fixes to the clients, run by a model. The fix of wrong-6 caused it. **It is still open.**

**How it shows.** 7,200 records of one car, of which one in six was a removal, took 53 s in place of 0.8. Other cars were up to 42 s
late, and all results were marked stale meanwhile. Nothing was lost.

**Cause.** A removal shares a request with no other write to its object, and `ingest` stops reading 16 MiB behind its oldest open record.

**Not tried, for lack of time.** Let a newer removal go ahead of the reports that wait, as one with tags does.

**Why the fix of wrong-6 stays.** Without it, tags were lost for good.

**Test.** `OrderTest.reportsThatTakeTurnsWithRemovalsNeedFewRequests`, which is expected to fail.
