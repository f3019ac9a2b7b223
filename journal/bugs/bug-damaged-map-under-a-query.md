# A map's file that was damaged under a running node gave wrong answers (K65)

**Found by** the independent test of roads, run by a model, on real processes, before maps were released.

**How it showed.** Between the damage and the node's next check of the file, queries by road gave wrong objects under the map's true hash. A file that was cut short stopped the node.

**Cause.** The node checked the file once, and then read it through a memory mapping, which follows every later change.

**Fix.** The node reads the file onto its heap, checks that copy, and answers only from it. Maps count as the node's memory, and may take a quarter of its room.
The periodic check now compares the file with the copy and writes it again, so damage no longer takes the map away either. A file for which a restarted node has no room is kept, since it may be the last one.
A private mapping would not do, since pages that the process has not written still follow the file. Direct buffers are freed only by a collection, and share their limit with the sockets.

**Cost.** Nodes on one machine no longer share a map's pages, and a map of 220 MB needs a heap of about 1.4 GB, or twice that to be replaced.

**Test.** `WholeFileTest` failed before. `MapFolderTest` has the mending and the memory. Its two earlier cases expected the map to be given up, and now expect it to stay and its file to be sound again.
