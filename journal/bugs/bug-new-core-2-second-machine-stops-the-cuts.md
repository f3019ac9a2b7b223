# A second machine stopped the cluster by joining

A lead of the first tests, shown on real processes by a tester of the core, run by a model.

**How it showed.** Three nodes on one machine had 650 MB of tables, and a fourth joined on another. About 24 s into the move, every gateway refused everything for 5 to 9 s, and blamed the majority.

**Cause.** Once the new copy was listed, every pair needed it. It stores no step until it has its image, and some shard was in that state for the whole move.
After 3,000 steps that are not stored, the cutter makes no more cuts.

**Fix.** A machine counts for a shard only once it has a whole copy. It came with [the fix for new copies](bug-wrong-4-new-copy-commits-alone.md).

**Cost.** A shard commits on the first machine until it is copied. [That machine's loss would take it anyway](bug-limit-2-one-place.md).

**Test.** `GrowingTest.aSecondMachineMayTakeLongOverItsCopies`.
