# crash-57: a node raised its cluster to a level that nobody had committed

**Found by** the independent tests of zones and of upkeep, run by models, on real processes.

**How it showed.** In a rolling upgrade, a node of the new release joined, and the nodes of the old one exited.

**Cause.** Every node takes a member's level for committed, and there were two other ways to get one. A new node stored the level of any poll, also from a cluster that then refused it. And the file `identity` had no checksum.

**Fix.** A node that has never been a member stores the level with its first view. If its folder is marked above the cluster's level all the same, it does not join, and its log says so. From level 8 on, `identity` ends in a CRC, so damage can neither make that level nor unmake it.

**Rejected.** To have the leader turn such a node away does not help, since levels also pass between members directly, and 0.8.0's leader would not know the rule. A checksum at level 7 would close the way back, because 0.8.0 allows no further line.

**Cost.** None.

**Tests.** `LevelsTest.aNodeTakesNoLevelFromAClusterThatHasNotAdmittedIt` and `aNewNodeWhoseFolderIsMarkedWithALaterLevelRaisesNobody`, and `DataFolderTest.damageNeverRaises…`. All failed before.
