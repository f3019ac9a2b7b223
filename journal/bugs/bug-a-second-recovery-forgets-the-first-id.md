# A second `recover` could forget the first cluster's id

**Found by** the independent test of upkeep, run by a model, by reading. It was reproduced in the simulation only.

**How it showed.** A node of the first cluster returned after a second recovery, and was ignored instead of stopped. So its old majority could go on serving, though it reached a survivor.

**Cause.** The list of former ids came from the node that was asked, and one that joined after the first recovery knows none.

**Fix.** Every survivor tells its list, and the new cluster has them all.

**Cost.** None. If no node of the first recovery survives, the id is still forgotten.

**Test.** `RecoverTest.soItDoesIfItIsAskedThroughANodeThatJoinedInBetween`, which failed before.
