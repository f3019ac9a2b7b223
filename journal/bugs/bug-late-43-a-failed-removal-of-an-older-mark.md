# late-43: a failed removal that would end only an older mark did not count

**Found by** the simulation, with seed 16 of senders who never retry, once its oracle judged each result by itself. The oracle was extended by a model that did not write the code.

**How it showed.** An object had a mark from its `seq` 2 and one from 18. A removal with `seq` 15 failed, and would have ended the first. Results stayed fresh with that mark.

**Cause.** The sieve asks the ledger whether it lacks a failed write. For a removal, `Lacks` compared only the version of the object's newest mark, so it answered that the removal was of no use, and the ticket closed. 0.7.0 does the same.

**Fix.** It now asks the code that applies a removal, which knows each mark's own version.

**Test.** `LacksTest.orOnlyTheOlderOfTwoMarks`, which fails without the fix.
