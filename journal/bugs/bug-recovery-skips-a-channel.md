# A recovery skipped a fence's change of channel without events

**Found by** reading, by a model.

**How it showed.** A table from before the catalog's floor gave the old channel no `leave`, and the new one no `enter`. Visits of a deleted fence ended silently too.

**Cause.** The editions with the old channel were no longer kept.

**Fix.** From level 6 on, each edition carries its fence's last change of channel. A deferred leap notes how far its object had come.

**What is left.** After two skipped changes the first channel gets no `leave`, nor does that of a fence whose deletion has lost its name. No disk has those channels any more.

**Test.** `BoundedStepsTest.aRecoveredTableTellsOfTheChannelsAndDeletionsThatItHasSkipped` failed without the fix.
