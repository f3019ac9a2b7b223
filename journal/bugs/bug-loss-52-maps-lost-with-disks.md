# Disks that were replaced in turn lost the maps

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** `status` and `/settledz` passed while two nodes of three were still fetching the maps. The third disk was then replaced.

**Cause.** Only `drain` counted a map's copies, and only to two.

**Fix.** `Copies` calls a map short if it is on fewer than three of the nodes that stay, or in one machine or zone of several. That is a problem in `status`, fails `/settledz`, and holds up a drain. A node is not caught up while it fetches a map.

Reading for the same loss found two more ways to it. A node erased a map's file after any error in reading it at the start, and dropped the map from heap and disk if a check of the file failed twice. A lack of file handles on all nodes could do that everywhere at once. The file and the heap's copy now stay, and the node does not count as a holder until a check passes.

**Cost.** A rolling restart also waits for maps. With three nodes, of which one cannot take a map, it waits until that is mended, and `status` says why.

**Test.** In `MapsThroughFaultsTest`, `aMapWithTooFewCopies…`, `aDrainWaitsForTheThirdCopy` and `everyAnswerHasTheLastMapAndNoMapIsLost` failed before. `MapFolderTest.aMapWhoseFileCannotBeMendedStaysUntilItCan` came with its fix.
