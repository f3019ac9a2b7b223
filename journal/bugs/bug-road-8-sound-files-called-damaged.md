# Sound extracts were called damaged

**Found by** the independent test of extracts, run by a model.

**How it showed.** Overpass's order, JOSM's negative ids, bzip2, a leading comment, Latin-1 and a file named `map` were all refused as damaged.

**Cause.** GraphHopper needs sorted UTF-8 with positive ids and a known ending, and the import called each of its failures damage.

**Fix.** `Extract` reads the ways and then their nodes, so no order matters. `ExtractFile` tells the form by its first bytes. The map's order depends only on its roads, so every form gives the same hash.

**Cost.** The package gains Commons Compress and Commons Lang, 1.8 MB. See [the design](../1160-who-decides-what-a-map-means.md), which also has what was rejected.

**Test.** Five tests of `ExtractFormsTest` for these forms failed before, and so did `otherFaultsAreNamedWithTheirRemedy`. The one for bzip2 needs the new library, so its script showed that failure.
