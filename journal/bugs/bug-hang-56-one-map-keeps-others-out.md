# A map that did not fit a node kept all later ones off it

**Found by** the independent test of roads, run by a model.

**How it showed.** After one space had put a map of 59 MB, a node with a small heap never fetched another space's of 75 kB, and `status` blamed its heap for both.

**Cause.** `MapFetcher` always tried the first file that it lacked, and kept one failure for the whole node.

**Fix.** Failures are kept and reported by file. The node fetches those without one first, and then the one that failed longest ago. A file that is too large for the heap fails with its first piece.

**Cost.** None.

**Test.** `MapsThroughFaultsTest.aMapThatDoesNotFitANodeKeepsNoOtherOffIt` failed before.
