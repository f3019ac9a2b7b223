# A cut extract was refused, or got a road that is not there

**Found by** the independent test of extracts, run by a model.

**How it showed.** One of 12 cuts of Porto Alegre was called damaged. Others had a straight road between the places where a way left and came back.

**Cause.** GraphHopper's sorting fails on a junction without roads, and its parser keeps a lone node before a gap.

**Fix.** `Streets` splits each way at missing nodes before it looks for junctions.

**Cost.** None. A tool that also drops the ids of missing nodes leaves no trace of the gap, and the manual says so. See [the design](../1160-who-decides-what-a-map-means.md), which also has what was rejected.

**Test.** `RoadRulesTest.aWayThatLeavesTheExtractIsSplit`, `aJunctionWhoseRoadsAreAllCutOffDoesNoHarm` and `RandomTownsTest.soDoTheirCuts` failed before.
