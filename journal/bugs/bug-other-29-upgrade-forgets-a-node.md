# other-29: an upgrade was committed once an old node had been cut off for ten minutes

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A node of 0.6.0 was cut off, and others took its work. `starling upgrade` refused for ten minutes, and then committed. The node exited on its return.

**Cause.** The fix of other-21 asks the list of lost nodes, whose entries lapsed after ten minutes.

**Fix.** While the leader knows a level that is not committed, an absent node's entry stays until it returns or is retired. Majorities still count only the last ten minutes. A node that a leader on 0.6.0 has already forgotten leaves no trace to go by.

**Cost.** Each node that is lost during an upgrade takes a `starling drain` before the commit, and `status` lists it until then.

**Test.** `LevelsTest.anAbsentNodeHoldsTheCommitUpLongAfterItsWorkHasMoved`.
