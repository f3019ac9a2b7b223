# A map whose file was damaged at its head gave wrong answers for good

**Found by** the independent test of roads, run by a model, on real processes, before maps were released.

**How it showed.** The first 4 KB of one node's file were zeroed while it ran. After its next check the file was still damaged, `status` had no problem, and another gateway gave wrong objects under the map's true hash.
Zeros in the next 4 KB were mended in time. A file that was cut to nothing stopped its node, though nobody asked a query.

**Cause.** `RoadMap.hash()` read the hash from the mapped file at each call. The node's table had the map under its true hash, but the check looked for, and removed, the one that the damage spelled. The agent also read it for each heartbeat.
The simulation could not show this, since its disk gives a copy of a file.

**Fix.** A map keeps the hash that it was opened with. The check also refuses a sound file that holds another map than its name says.
A query that read a damaged file before that check could still be wrong, until [the next fix](bug-damaged-map-under-a-query.md).

**Test.** `MapFolderTest`.
