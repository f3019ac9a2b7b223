# A second file of zones replaced the first one's fences

**Found by** the independent test of files, run by a model, on real processes.

**How it showed.** Two files from GeoPandas each had the ids 0 and 1. Loading the taxi ranks replaced the tolls, in another channel. Both loads exited with 0, and no toll was billed afterwards.

**Cause.** `fences load` checked that names are unique within a file, and then stored each feature with a version that always wins.

**Fix.** Before any write, the load compares its features with the stored fences. It is refused if one would replace a fence of another channel, or a numbered fence with another shape. `--replace` says that this is meant.
Preferring `name` to `id` was not tried: a file that 0.6.0 has loaded would get a second set of fences, and bill twice.

**Cost.** Each load of GeoJSON lists the space's fences. Redrawing a numbered zone, or changing a channel, needs `--replace`.
A zone with a real name, in the same channel, still counts as a new version of the stored one. Two loads at the same moment do not see each other.

**Test.** `FenceFileTest.anotherFilesZoneDoesNotReplaceItsNamesake`.
