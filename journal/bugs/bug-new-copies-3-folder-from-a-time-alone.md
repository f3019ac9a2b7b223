# copies-3: a folder from while one of two voters went on alone started a second history

**Found by** an independent try of the fixes to the voters, run by a model. The fix of [tools-3](bug-new-tools-3-old-voter-goes-on-alone.md) left it.

**How it showed.** A's folder was saved while its partner B had lost its disk and had no new seat. The cluster grew, and B was drained and emptied.
After a power cut, A started on that folder beside B. They served old data, and after one more restart their history replaced the real one.

**Cause.** A restarted voter of two needs its operator's word to go on alone, but one whose log already had it alone did not.

**Fix.** A roster says if it has come down to one voter from two, whether by that voter's own step or by a leader's removal of a wiped seat. A start
from such a roster needs the same word, or a node that joined in that time and has kept its disk. The first version lacked that, and `DrainTest` showed that a partner
which came back without the role `voter` then made every restart wait. The word is now spent at the start that reads it, so one that was not needed does not lie in wait.

**Cost.** If the survivor restarts before its partner has joined again, which as a rule is under a second, the cluster waits for that step by hand.
A folder that 0.4.0 left with one voter has no such mark, and starts as before.

**Tests.** `SecondHistoryTest.norDoesOneThatIsRolledBackToWhenItHadOutlivedItsPartner`, and the one after it. `SafetyTest`'s operator now also answers a voter that is alone.
