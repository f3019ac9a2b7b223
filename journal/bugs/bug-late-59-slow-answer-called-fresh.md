# An answer that had been seconds on its way was fresh

**Found by** the independent test of clients, run by a model, on real processes.

**How it showed.** Over a narrow link, all three clients handed out an answer as fresh that lacked a write of 2.7 s before.

**Cause.** Only watches went by the client's clock.

**Fix.** An answer is stale 500 ms after the attempt left that brought it, as a pong is after its ping. Python and TypeScript leave out the time to connect. Java's frames of events go by an estimate of when they left. [The rule](../1150-one-rule-for-a-clients-results.md) says what that leaves open.

**Cost.** An answer that waited 500 ms at its gateway is stale, though its snapshot may be new. So is every answer at a round trip of 500 ms.

**Tests.** The first two rows of `clients/own-writes.csv`, and `OwnWritesTest.aFrameOfEventsThatHasWaitedIsStale`.
