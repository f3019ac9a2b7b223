# An altered map showed another space's objects, or stopped nodes

**Found by** the independent test of roads, run by a model.

**How it showed.** A space's admin put a map with a turn between roads that do not meet, and a new hash. A watch was then sent an object of another space. With more such turns, nodes exited.

**Cause.** `Inspection` bounded each number, but did not check that the tables agree. An object beyond such a turn had a span below its great circle. So it became a candidate outside the disc in which its query hears of changes, and the query kept its slot after that was freed.

**Fix.** There are two, and each suffices.

- `Inspection` proves that segments are joined and no shorter than their great circle, that the arcs of a turn meet, and that a cell lists exactly the segments that touch it. The last is linear: no listing is wrong or repeated, and their count is right.
- `Ranking.checked` gives no span to an object that is farther than its span by the great circle. Searches and updates both use it.

Looking for the same gap found another. A sound map can have over 65,535 roads equally near a rider. Their count overflowed its field in a kept chart, and `Snapper` compared each with all others. The test's search had not ended after twelve minutes. The field is now wide enough for all cells within reach, and repeats are dropped by sorting.

**Rejected.** To build the map again from its segments and compare the bytes. That needs twice the memory, and would tie stored maps to the builder's choices for good.

**Cost.** One great circle for each object that gets a cost, beside a snap of about 1 µs. Opening a map of 3 MB takes 9 ms, and took 4.4.

**Left as an assumption.** A map is known by 64 bits of its SHA-256. To pass for another space's map takes 2^64 tries.

**Test.** All three of `UnsoundMapsTest` failed before. The maps that 0.8.0 builds of three cities, in all three profiles, still open.
