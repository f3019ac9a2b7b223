# Each restart pinned the whole log

Found by a tester of the operator's tools, run by a model.

**How it showed.** With 15 MB of tables and a restart between bursts of writes, the log grew from 77 to 263 MB, and no segment was ever deleted.

**Cause.** A segment is needed up to the first step at which it is found decided. The replay never looked, so every old segment got the first step after the start.

**Fix.** The replay reviews the segments against the steps that it meets. With that alone the log levelled off, but at ten times the tables: what a burst
logged beyond a checkpoint's due point was forgotten. It now stays owed, up to one round of all copies.

**Cost.** Under a heavy load, checkpoints come as often as they were meant to, which is more disk writes than before. That was not measured.

**Test.** `LedgerTest.restartsDoNotMakeTheLogGrow` and `checkpointsCatchUpAfterABurst`.
