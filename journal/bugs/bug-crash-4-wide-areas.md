# crash-4: wide areas and long `any` lists ended the hosts

**Found by** the independent tests of queries and of stress, each run by a model.

**How it showed.** 400 counts over a city, or 3,000 queries with 256 rare tags each, ran host after host out of memory.

**Cause.** A part was charged a guess from its encoding. Its covers, one in each leaf under it, and its grids, up to 1,024, were not
counted. And the shares of the heap added up to 190% of it.

**Fix.**
- One `NodeRoom` for the node, which the shares for queries draw on. `HeapWatch` corrects it by the measured old generation.
- The index charges each cover and grid, and asks before it lists a query. Without room the query is refused: the gateway first hears
  that the result is unknown at that snapshot, and the plan then rests. Grids for alternatives are made only while there is room.
- Large lists of covers move to an array of their own, which is compacted. The shared one never shrank.
- While the node is short, a host ends its largest parts, and a gateway its largest streams, down to an eighth of their shares.

**Cost.** Wide queries rest as stale where they used to run until the node died: about 140 counts over 500,000 cars fit a heap of 1 GB.
Filters of over eight tags are charged more, so fewer are let in. A node near its limit collects every 2 to 10 s. The time that the
counting takes was not measured.

**Left.** Thousands of such queries still keep a host busy, so a bystander is often stale beside them (other-11).

**Test.** `HostMemoryTest.wideAreasRestWhileAHostHasNoRoomForTheirCovers` and `aHostWhoseHeapIsShortEndsItsLargestQueriesUntilThatIsOver`
failed before the fix. `RoomTest` and `HeapWatchTest` cover the parts.
