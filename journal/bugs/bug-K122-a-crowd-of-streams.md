# K122: a bystander was stale beside one heavy caller

**Found by** the recorded check of 0.8.0, run by a model. Three nodes of 1 GB hold 200,000 objects, and a bystander moves and watches a car beside each of seven heavy callers.

**How it showed.** On five cores of a busy machine, three cases failed: 9,000 streams, a flood of new ids, and one of large tags. The first query of two other cases made it wait for over 0.3 s.

| Cause | How it was seen | Fix |
|---|---|---|
| Classes outgrew G1's threshold, and it made a full collection, since it unloads none while it marks. | A pause of 248 ms, named "Metadata GC Threshold", when the first streams came | The threshold is far above what a node loads. |
| The kernel doubles a process's table of files when that is full, and waits for all cores each time. | Each doubling took 16 to 31 ms. The port's queue was not empty for 428 ms, and for 175 at most with a table that had been grown. | A node grows the table as it starts. |
| A process's first large grid was filled by cold code, in steps that are priced at 3 ms. | One turn of the host took 205 ms of CPU. | A host rehearses small fills as it starts. |
| Progress waited behind the openings of thousands of streams. | Chores waited for up to 800 ms. | Each space's progress has a line of its own. |
| When the crowd left, each poll brought the same ended sockets again, so none could vouch for a time. Chores got 1 ms beside 10 for the closings. | Polls were full for over 260 ms. | An ended socket leaves the polls at once. Chores get as long as tasks took, unless newcomers wait. |

The two floods failed once each, at moments when no thread was busy. They held in all later runs, before these fixes too. The shared disk is the likely cause, but that was not shown.

**Rejected.** A short queue at the port would bound the wait of new connections, but a bystander's own would then be dropped, and wait for a second. Small first steps for each region's grid would slow every failover, where the code is warm.

**Cost.** A start takes more CPU beside the node's first work, to open up to 10,000 files and to fill twelve grids of 4,000 objects. That was not timed. Under thousands of streams, a turn of a loop can be 9 ms longer.

**Test.** `FileTableTest`, `GridRehearsalTest`, and `LoopsTest.aSpacesChoreWaitsBehindNoCrowdOfOthers` cover the new parts. The delays themselves show only with a clock and real processes, as do the flag and the ended sockets.

**What is left.** On five cores the streams held in three runs of five, where they had failed in all six before. The other two had one stale line each. Two whole runs shared their cores with other work, and four of the seven cases held in each. There the two huge polygons cost the bystander 0.2 to 0.5 s, and about 0.5 s without these fixes. Why they do so was not looked into. No run had eight quiet cores, so K122 stays.
