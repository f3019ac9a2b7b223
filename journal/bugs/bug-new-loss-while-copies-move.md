# A loss while copies move left results stale for over a second

**Found by** the simulation, in seed 921100, one of 2,000 fresh ones. **It is still open.**

**How it shows.** A fourth node has joined, and copies are moving to it when another node loses its power. A stream's queries are then marked stale for between 1 and 2 s,
where the simulation allows 1 s. No answer is wrong.

**Cause.** Not traced. Two boxes are being redrawn, and a surviving host falls behind just as copies are deleted that have moved, so it may have lost its source twice.
[A fix for two like seeds](bug-new-dead-host-excuses-itself.md) did not mend this one.

**Test.** `SimulationTest.aLossWhileCopiesMoveToANewNodeBreaksNoPromiseButThatOfOneSecond`, which passes either way.
