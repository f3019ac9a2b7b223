# A late copy of a put or delete brought an old map back

**Found by** the independent test of the clients, run by a model.

**How it showed.** Two copies of one call had the same `Starling-Request-Id`, and no `seen`. The second came after a later put, and undid it.

**Cause.** The paths of maps never read the id, though the manual says that it guards every put and delete.

**Fix.** From level 8 on, a wish has a hash of the id and the call, and the catalog keeps those of the last 512 that it granted. A copy changes nothing, and succeeds.

**Cost.** Up to 4 kB in the catalog.

**Test.** `MapsThroughFaultsTest.aLateCopyOfACallUndoesNoLaterOne` fails if the id is left out of the wish.

## The rest: a space that was made again

**Found by** the independent test of the fixes of maps, run by a model.

**How it showed.** The space was deleted and made again between two copies. The second applied in the new space, with an id or with `seen`.

**Cause.** The id was hashed with the space's number, which is new. The new space has no entries, so any `seen` passed.

**Fix.** The hash has the space's name. A list's version is at least the space's `made`, and a change's is above what its wish has seen. So a `seen` below `made` was read in a forerunner, and gets 409. So does a stamp from before `made`.
That holds from level 8 on, since a node of 0.8.0 lists lower versions.

**Rejected.** To refuse a call without `seen` or a stamp for the first minute of such a space, as fences do. It would break plain puts that work today.

**Test.** `MapsThroughFaultsTest.aLateCopyOfACallChangesNothingInASpaceThatWasMadeAgain`.
