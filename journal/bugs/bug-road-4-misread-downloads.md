# A partial download replaced a map, and a way vanished

**Found by** the independent test of extracts, run by a model.

**How it showed.** `maps put` took an answer of Overpass that had timed out. A way with a tag before its nodes was lost without a word.

**Cause.** GraphHopper skips elements without an id, and reads a way's children in one order.

**Fix.** `XmlExtract` reads the children in any order, with Woodstox. It refuses a `remark` of an error, and an `error`, and quotes them. A zip file with several files, of which only the first was read, is refused too.

**Cost.** None that was measured. See [the design](../1160-who-decides-what-a-map-means.md), which also has what was rejected.

**Test.** `ExtractFormsTest.aDownloadThatTimedOutIsRefused`, `tagsMayComeFirst` and `aZipFileMustHoldOneExtract` failed before.
