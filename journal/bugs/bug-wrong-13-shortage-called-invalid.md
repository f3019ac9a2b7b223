# wrong-13: valid writes are `invalid` while buffers are short

**Found by** the independent test of the public port, run by a model.

**How it showed.** WebSockets that stopped in the middle of a message, or unfinished health checks with no token, kept the
callers' buffers full for as long as they stayed. Queries got 503, and 80 of 400 valid writes were answered `invalid`, which
clients drop.

**Causes.** Only whole bodies told the budget that they waited for their caller, so nobody was ended. And a line that found no
room became a bad line like any other.

**Fix.** Half a line, half a frame and half a gRPC message of any size count as waiting, though not while the node itself takes
nothing. Calls with no token have a share of their own (hole-2). A line with no room is `refused`, or `unknown` behind a proxy
that repeats, and on a stream its error has `noRoom`. A writer that is ended loses its connection. It got a 503 before, which
would have denied that its earlier lines had applied.

**Cost.** Under a shortage, a caller who takes over a second for one large line is ended too.

**Tests.** `ShortBuffersTest.aGoodLineThatFindsNoRoomIsNotInvalid` and `aCallerWhoStallsInALineOrAFrameIsEnded`.
