# guards-2: other writers hid a slow sender's refusals

**Found by** the independent try of the fixes to the port, run by a model. It was left of [wrong-7](bug-wrong-7-standby-refuses.md).

**How it showed.** Behind a slow link, 33 of 33 writes were refused at a node that was unready, and 568 of 570 progress lines were fresh.

**Cause.** Once any write applied, `Refusals` joined only refusals under 300 ms apart. That sender needed 600 ms for each try.

**Fix.** Writes that were late at a node that stands by are also counted by themselves, whatever else applies. The third burst in a row,
each within 2 s of the last, makes results stale. On real nodes 60 of 1,131 lines were then fresh. The gateway's other refusals
keep their rule, since they single out no sender.

**Cost.** Availability: three such bursts [from one node](bug-new-gates-1-first-writes-stale-all.md) make all results stale until 2 s after the last.

**Test.** `ReadinessTest.aSlowSenderWhoIsAlwaysRefusedMakesResultsStaleBesideOthersWhoAreNot`.
