# One of two voters came back from before its seat

Found by a tester of the fixes to membership, run by a model.

**How it showed.** The cluster never served again, although the other voter had every commit.

**Cause.** `Survivor` could not tell a partner's old admission from one after its own disk's time, and so did nothing.

**Fix.** The leader tells each new member how far the log has come, and the survivor compares that with its own log.

**Cost.** Every member has a small Raft file. A partner with no such date held the survivor back, until that had to [know its own log to be the newest](bug-new-tools-3-old-voter-goes-on-alone.md) anyway.

**Test.** `DrainTest.oneOfTwoMayComeBackWithAFolderFromBeforeItsSeat`.
