# late-60: a new id was refused though its space had room, and nothing turned stale

**Found by** the independent check of a recorded history, run by a model, on real processes.

**How it showed.** In a space at 60% of `maxIds`, one request renewed 500 claims and reported a new courier. The courier was refused each time, for "no memory", and results stayed fresh without it.

**Cause.** Three faults. Marks have no handles, so each held one of the free places. Any refusal for a space was excused, full or not. And the text and delay of a lack of memory overwrote the true ones, so the clients excused it too.

**Fix.** Marks get their places after the reports. A refusal is excused only if the space is full or deleted. Otherwise it is a failed write like any other, with its own text and a short delay. `verify` no longer excuses that text.

**Cost.** A gateway that gets no turn to add ids makes the results near them stale until the retry. Marks in an earlier request, or an earlier part of a long body, can still hold the last places, and a retry of the refused write alone then passes.

**Tests.** `SpaceLimitsTest.marksTakeNoPlaceFromANewIdBehindThem` and `aNewIdThatIsRefusedThoughThereIsRoomCountsAsLate`. Both failed before.
