# A late copy of a put or delete brought an old map back

**Found by** the independent test of the clients, run by a model.

**How it showed.** Two copies of one call had the same `Starling-Request-Id`, and no `seen`. The second came after a later put, and undid it.

**Cause.** The paths of maps never read the id, though the manual says that it guards every put and delete.

**Fix.** From level 8 on, a wish has a hash of the id and the call, and the catalog keeps those of the last 512 that it granted. A copy changes nothing, and succeeds.

**Cost.** Up to 4 kB in the catalog.

**Test.** `MapsThroughFaultsTest.aLateCopyOfACallUndoesNoLaterOne` fails if the id is left out of the wish.
