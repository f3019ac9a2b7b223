# A sole voter waited for ever for an emptied node

Found by a tester of the fixes to membership, run by a model.

**How it showed.** One of two nodes came back empty, and the other said for good that it waited for it.

**Cause.** [The sole voter's comparison](bug-wrong-10-second-history.md) needs a report of each ledger. An empty one reported once, before its agent ran. In the simulated world the agent always came first.

**Fix.** A ledger reports until it has a view.

**Cost.** None.

**Test.** `DrainTest.oneOfTwoComesBackEmptyThoughItsLedgerWasReadyBeforeItsAgent`.
