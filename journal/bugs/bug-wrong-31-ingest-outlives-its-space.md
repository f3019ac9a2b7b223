# `ingest` went on into a space that was made again

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** A space was deleted and made again while `ingest` ran. Its results were fresh with half of the cars and no tags, also after a restart.

**Cause.** `ingest` looked at its space only when it started. Its client's writes, watermarks and bookmarks then went to whichever space had the name.

**Fix.** Each of its calls names the snapshot that made the space, and a gateway refuses the call if its space is another. So `ingest` stops, and its next run is refused as another space's group.

**Cost.** One more connection at the start. Nodes of 0.6.0 do not check it.

**Test.** `IngestSpaceIT.itStopsWhenItsSpaceIsMadeAgain`.

**The independent try** found that the client did not take this refusal as final, so `ingest` retried for four minutes. The refusal now begins like that for an unknown space, and `ingest` stopped after 2 s. `IngestSpaceIT.itsClientGivesUpAWriteToTheFormerSpace` timed out without that.
