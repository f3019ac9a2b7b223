# A node that returned took a sender's withdrawal for an overtaken word

**Found by** `DrillTest.aLostLeaderMakesNothingStaleOnEightCores`, at seed 2, once other changes had shifted its timing. It was one seed of twelve, and has not been shown on real processes.

**How it showed.** When a node came back from a partition, all results were stale for a second.

**Cause.** A sender had said that it held writes, and then that it no longer did. Both words arrived at the return. A node ignores a word that is older than the last, and compared them in its own time. Between the two it heard the cluster's time again, its reading moved by 130 ms, and so the withdrawal seemed the older.

**Fix.** `HeldWrites` orders a sender's words by their own stamps.

**Wrong guess.** A withdrawal is not remembered, so an older word that comes after it counts for a second. Remembering it changed nothing here, and was not kept.

**Cost.** None.

**Test.** That drill, unchanged.
