# libraries-5: one object's burst of removals holds up the whole feed

**Found by** an independent test of the fixes to the clients, run by a model. The fix of wrong-6 caused it.

**How it showed.** 7,200 records of one car, of which one in six was a removal, took 53 s in place of 0.8. Other cars were up to 42 s
late, and all results were marked stale meanwhile. Nothing was lost.

**Cause.** A removal shared a request with no other write to its object, and `ingest` stops reading 16 MiB behind its oldest open record.

**Fix.** In all three clients, an object's removals may share a request. In a long row, a removal goes ahead of the reports that
wait if it is newer than all of them, as a report with tags does. It passes no mark. Python and TypeScript now compare only with
the reports that it would pass, so a row that a device sends twice is quick too.

**Cost.** In such a row, the reports before the last removal end as `superseded`.

**Tests.** `OrderTest.reportsThatTakeTurnsWithRemovalsNeedFewRequests` and `aRemovalOvertakesNoNewerReportAndNoMarkEvenInALongRow`,
and their twins in `test_failures.py` and `failures.test.js`. The seeded test of order now also has long calls, and judges removals.
