# A cluster swallowed a new one at a lost address

Found by a tester of the fixes to membership, run by a model.

**How it showed.** A new cluster was set up at the address of another's lost node, within ten minutes. All its nodes joined the old cluster.

**Cause.** [The leader now calls lost nodes](bug-hang-6-seeds-gone.md), and an empty node took any call.

**Fix.** An empty node ignores that call.

**Cost.** An emptied node needs a running member among its seeds.

**Test.** `ManagerTest.anEmptyNodeAtALostAddressIsLeftToItsOwnSeeds`.
