# other-10: the watchdog missed a lane that spins

**Found by** the review of known issues, run by a model, from [240](../240-stuck-cuts-stuck-threads-and-lone-upgrades.md). No real job is known to spin.

**Cause.** A lane counted as stuck only if it used no CPU.

**Fix.** One job's CPU time counts as progress for half an hour at most. A shorter limit could stop a large node at every start, while it reads its disk.

**Cost.** None known.

**Test.** `WatchdogTest.aJobThatSpinsForHalfAnHourIsStuck`.
