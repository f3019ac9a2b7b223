# Each restart pinned the whole log

Found by a tester of the operator's tools, run by a model.

**How it showed.** With 15 MB of tables and a restart between bursts of writes, the log grew from 77 to 263 MB, and no segment was ever deleted.

**Cause.** A segment is needed up to the first step at which it is found decided. The replay never looked, so every old segment got the first step after the start.

**Fix.** The replay reviews the segments against the steps that it meets.

**Cost.** None.

**Test.** `LedgerTest.restartsDoNotMakeTheLogGrow`.
