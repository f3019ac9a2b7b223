# A report with too many crossings got its object's next writes refused

**Found by** the independent test of the fixes for disks, run by a model, on real processes.

**How it showed.** A body had a jump across over 65,536 fences, a valid report and a claim. The jump was `invalid`, and the other two never applied, however often it was sent.

**Cause.** They waited for the jump's version. Only a report from behind the horizon was known to be invalid.

**Fix.** The table notes the version of an object's last such report. That came in its turn, so whatever follows it overtakes nothing. It costs 16 bytes a slot at most, in pages that have one.

**Test.** `OvertakingTest.anEarlierOneWithTooManyCrossingsHoldsNothingUp` failed without the fix.
