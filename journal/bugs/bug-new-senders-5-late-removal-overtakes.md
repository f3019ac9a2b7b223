# senders-5: in a long row, a late removal could overtake a newer report

**Found by** an independent try of the fixes to the clients, run by a model, which read it in the code.

**How it showed.** In one call of the Python or TypeScript client with many writes to one object, a removal that should have been superseded was sent before the report that supersedes it.

**Cause.** A report with tags that itself went ahead was not counted among those that a removal must be newer than.

**Fix.** Every write is counted before it is placed. The Java client counts each write that waits, so it did not have this.

**Cost.** None.

**Tests.** `test_nor_a_report_that_has_gone_ahead_itself`, and its twin in `failures.test.js`.
