# other-31: events that 0.6.0 deleted for room are called lost

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** `--event-gb` was raised, and the nodes upgraded. `status` then named a loss, and readers without a cursor got 410.

**Cause.** A folder of 0.6.0 does not say what it has deleted. `EventStore` infers that only if it is still full.

**Left open.** No fix was tried. To infer it always would also hide the events that 0.6.0 [truly lost](bug-loss-2-moves-delete-events.md). The alarm ends after `--event-hours`.

**Test.** `EventServerTest.whatAnEarlierReleaseDeletedForRoomHasExpired` is expected to fail.
