# users-1: a parked car kept its old report in the Python and TypeScript clients

**Found by** the independent test of what users' programs see, run by a model.

**How it showed.** A car reported ten times from one spot. A fresh result past the last of those still had the first `seq`, speed class and `fixTime`,
so a program that hides silent drivers hid the one who waits. Members and their order were right.

**Cause.** A JSON stream sends a line only for a new position, tag or mark, as its docs say. These clients then raise the kept result's snapshot with each progress.

**Fix.** They open their stream with `?reports=true`, with which every new report counts, as over gRPC. To send those to all readers would have changed
the documented meaning of a line.

**Cost.** Those clients get as many lines for a parked car as for a moving one.

**Test.** `HttpWatchTest.soIsEachOfItsReportsToAStreamThatAsksForThose`.
