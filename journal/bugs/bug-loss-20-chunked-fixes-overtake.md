# Fixes overtake refused ones in a chunked body

**Found by** the independent test of the fixes for visits and repeats, run by a model, on real processes.

**How it showed.** Tracks were sent in one chunked HTTP body without a stamp. The step's budget refused early fixes, later ones applied, and 96 of 160 toll events were never made.

**Cause.** Such a body may never end, so it keeps no order across its parts. Otherwise one refusal would block an object for as long as the body lasts.

**It is open,** and no fix has been tried. `BodyOrderTest` has a case that is expected to fail.
