# other-58: in an overload, the bench called right answers wrong

**Found by** the independent test of overloads, run by a model, on real processes.

**How it showed.** Wrong tags and lost marks in runs with unsent or refused writes, and "1 wrong" when the final count timed out.

**Cause.** The bench repeated rounds just before the newest that had applied. If one had been dropped or refused, that was its first write, which the oracle never heard of. And `wrong` added up all kinds of finding.

**Fix.** `AppliedRounds` keeps each slice's newest unbroken run in one word, so no thread sees half of a change, and only those rounds are repeated. The oracle is as it was. A failed count still exits with 1, as `countFailed`.

**Cost.** An overloaded bench repeats a few reports less.

**Tests.** `AppliedRoundsTest` and `FiguresTest.aFailedCountFailsTheRunUnderItsOwnName`. They use new methods, so what was seen to fail before is the two scripts.
