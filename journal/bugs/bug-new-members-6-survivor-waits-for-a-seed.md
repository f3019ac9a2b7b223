# A voter that had gone on alone could not restart

Found by a tester of the fixes to membership, run by a model.

**How it showed.** Three seeds were drained to two, one came back empty, and the other restarted while it was the only voter. It waited for the drained seed for good.

**Cause.** Every sole voter waited for all its seeds, which is meant for a founder's old disk.

**Fix.** Only a sole founder does. Any sole voter still compares its log with its ledger nodes. The same tester
saw by reading that it skipped that when a single other node had the only copies, which it no longer does.

**What is left.** A sole founder in that state still waits for all its seeds, until it is given others. [Exempting it was unsafe](bug-new-cluster-3-survivor-ignores-seeds.md).

**Tests.** `DrainTest.aVoterThatWentOnAloneRestartsWithoutADrainedSeed`, `SecondHistoryTest.aSoleVoterWithoutCopiesWaitsForItsOnlyLedgerNode`.
