# guards-2: other writers hide a slow sender's refusals

**Found by** the independent try of the fixes to the port, run by a model. It is what is left of [wrong-7](bug-wrong-7-standby-refuses.md). **It is open.**

**How it showed.** Behind a slow link, 33 of 33 writes were refused at a node that was unready, and 568 of 570 progress lines were fresh.

**Cause.** Once any write applies, `Refusals` joins only refusals under 300 ms apart. That sender needs 600 ms for each try.

**Test.** `ReadinessTest.aSlowSenderWhoIsAlwaysRefusedMakesResultsStaleBesideOthersWhoAreNot`, which is expected to fail.
