# A car on a via way or a junction lost lawful turns

**Found by** the independent test of roads, run by a model.

**How it showed.** A car's cost rose from 67 s to 316 s as it entered a via way. One exactly on a junction had to leave by a one-way street.

**Cause.** An object goes on the first of the nearest edges. That could be the copy of a via way for the banned approach, or a street that only leads away.

**Fix.** `Turns` puts copies last. Where a junction's first street does not give every exit, an edge of no length comes first and leads into all. Nodes did not change, so 0.8.0 answers alike from such a map.

**Cost.** About 80 bytes for each such junction, and at most a millimetre on a cost. See [the design](../1160-who-decides-what-a-map-means.md), which also has what was rejected.

**Test.** `RoadRulesTest.aCarOnAViaWayKeepsItsTurn` and `aCarOnAJunctionLeavesByAnyStreet` failed before.
