# An export flooded a narrow link

Found by the independent test of the core, run by a model.

**How it showed.** `starling backup` of 140 MB from three healthy nodes. With one uplink at 50 Mbit/s it was not done after 80 s, and that node had sent
453 MB for its share of 49 MB. With all uplinks at 30 Mbit/s there was no backup after 130 s, 59% of a subscriber's lines were stale, and writes were refused.

**Cause.** `Exporter` asked for the awaited slice again every 100 ms, and each repeat was answered with up to 1 MiB. The copies queued in front of the next
slice, so each wait was longer than the last.

**Fix.** No clock decides any more. Asks are numbered, and a result names its ask. Messages arrive in order, and a small `HOLD` goes to each node every
100 ms. So the answer to a later ask, with no slice before it, shows a loss, and only then is the slice asked for again.

The same backup now takes 16 s with one uplink at 50 Mbit/s, 19 s at 30, and 49 s with all at 30. The node sends 49 to 50 MB, under 0.5% of the lines are
stale, and no write is refused.

**Elsewhere.** `ImageFetcher` and `BatchGaps` back off, and the answers to `Lookups` and `ReadBarrier` are small. A region's `Session` repeats all that is
unheard every 60 ms, but only after a real loss, and gives up after 2 s. That was read, and not run on a narrow link.

**Cost.** One more field in `ExportAsk` and in `ExportResult`. A node of an earlier build does not return it, so a slice lost from it ends the export after 10 s.

**Test.** `ExportRepeatsTest`.
