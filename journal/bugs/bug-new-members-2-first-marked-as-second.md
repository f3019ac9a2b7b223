# The real cluster was marked as the second

Found by a tester of the fixes to membership, run by a model.

**How it showed.** Three seeds came up once with empty folders. When they got their real ones back in turn, those were marked, and the error said to empty them.

**Cause.** [The fix for second clusters](bug-wrong-10-second-history.md) took a founder's folder as proof of the later founding, which fails once a folder comes back.

**Fix.** A seed stops only while its own group has a leader, and never if its group's founding has the earlier time.

**Cost.** A second cluster is not stopped if [most of its seeds' clocks](bug-new-founder-clock-behind.md) were set to before the first founding.

**Test.** `SecondHistoryTest.seedsThatCameUpEmptyOnceMayGetTheirFoldersBackInTurn`.
