# The log levelled off well above four times the tables

Seen in the control of [another bug](bug-new-operator-1-restarts-keep-the-log.md), whose tester was run by a model.

**How it showed.** One real node with 200,000 cars, at 120,000 reports a second, kept 5.4 times its tables.

**Cause.** Checkpoints were spaced for four times the tables, but spare and partly needed segments come on top. And a least gap of one tick could make them skip every other tick.

**Fix.** They are spaced for three times, and may come at every tick. That node then kept 4.4 times.

**What is left.** A round of 64 checkpoints takes 6.4 s at least, and each waits for 128 KB of log. So small tables under a heavy load keep more: 5.7 times at 170,000 a second on busy cores.

**Cost.** A third more bytes of checkpoints.

**Test.** `LedgerTest.theLogLevelsOffNearFourTimesTheTables`.
