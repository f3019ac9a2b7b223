# One-way streets did not hold

**Found by** the independent test of extracts, run by a model.

**How it showed.** Cars drove against untagged motorways and on reversible roads, and bikes against any one-way street.

**Cause.** GraphHopper knows only some of the tags for direction, and lets a bike be pushed.

**Fix.** `Signs` decides the direction, from the most specific tag down. GraphHopper sees a way without those tags.

**Cost.** A bike's way is longer where it was pushed before. See [the design](../1160-who-decides-what-a-map-means.md), which also has what was rejected.

**Test.** Fifteen rows of `RoadRulesTest.tagsGiveAccessAndDirection` failed before, two of them for road-7.
