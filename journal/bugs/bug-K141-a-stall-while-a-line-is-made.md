# K141: a node stalled while it made a line

**Found by** the rerun of [late-57](bug-late-57-two-allowances-for-a-line.md): one fresh line of 31,612 was late, on a node that was paused 90 times.

**Cause.** A stream looked at its deadline before it made up to 64 KiB of lines. Heavy rounds also do that on a worker, whose piece then waits for the event loop. A stall in either went unseen.

**Fix.** The event loop looks again just before it writes a piece, and turns `"stale":false` into `"stale":true ` in place. Such a line has no `staleBecause`, since it may be framed already.

**What no fix can do.** A process can be stopped between its last look at the clock and the system call, and the kernel sends what it is given. To a reader, that line is the same as one that waited in a proxy, which [the assumptions](../../docs/promises.md#assumptions) cover: only pings are safe. gRPC has the same short gap.

**Cost.** One look at the clock for each piece.

**Test.** `SlowReadersTest.evenIfTheNodeStallsWhileItMakesTheLine`.
