# crash-3: a crowd that entered 20,000 circles ended the host and its twin

**Found by** the independent test of queries, run by a model.

**How it showed.** 40,000 cars reported from a stadium in one request, and one or two nodes of three ran out of memory.

**Cause.** A settle collected a hit for each changed object and area, with no bound. The leaves then divided, and each new one got a
cover of every circle.

**Fix.** Past one hit for each KB of heap, the queries of further leaves are flooded: a nearest one searches again, and an area is put
off and starts again behind all other queries. A listing that finds no room when its leaves divide is made afresh or refused
([crash-4](bug-crash-4-wide-areas.md)).

**Cost.** The circles under such a crowd are stale until they have started again, and rest if their covers do not fit. One more
comparison for each visit to a leaf with queries. Not measured.

**Test.** `RoomTest`, and `RandomRegionTest.theyDoSoInARoomThatIsTooSmall`. Both need the new room, so they were not run on the old
code. With the bound on hits taken out, `RoomTest.aCrowdPutsOffTheAreasThatItEntersAndNoOthers` fails.
`CheckedRegion` now lets a count be put off with its number unchanged, which could not happen in its tests before.
