# Access did not follow the tags

**Found by** the independent test of extracts, run by a model.

**How it showed.** A pedestrian street that is open to cars was dropped. Cars passed a bollard that a bridleway touched.

**Cause.** The import left out a fixed list of kinds. Any other way made a junction, even a closed one, and GraphHopper ignores barriers there.

**Fix.** Every way is judged by its tags, and only open ones make junctions. A barrier blocks at a junction too.

**Cost.** None that was measured. See [the design](../1160-who-decides-what-a-map-means.md), which also has what was rejected.

**Test.** `RoadRulesTest.aBollardBlocksWhateverClosedWayTouchesIt`, `aGateAtTheMouthOfADrivewayClosesOnlyThat` and the pedestrian rows of `tagsGiveAccessAndDirection` failed before.
