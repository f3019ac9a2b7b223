# After a recovery, spaces had each other's maps

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** `recover` without a ledger node lost the spaces. Those that `restore` made again got the maps of the spaces that had had their numbers, and `restore` named none.

**Cause.** The first leader adopted the newest catalog that any node remembered, whole. `restore` compared only names.

**Fix.** The succession has the catalog (`InheritedMaps`): the newest that is left, without the spaces that are lost, and with a version above all that survivors remember. `restore` names each map that is missing or has another hash (`UnrestoredMaps`).
A sole survivor takes no put or delete of a map until it has a second disk, as for writes.

**Cost.** The maps of lost spaces must be put again. In a mixed cluster, ask a node of this release to recover, since 0.8.0 draws up the succession as before.

**Test.** `MapsThroughFaultsTest.aSpaceThatARecoveryLosesLeavesNoMapToItsSuccessor` failed before. `UnrestoredMapsTest` is new with its class.
