# senders-1: the Java client called a former cluster's result fresh

**Found by** an independent try of the fixes to the clients, run by a model. The fix of [callers-3](bug-new-callers-3-java-client-in-two-clusters.md) left it.

**How it showed.** The client went over to a cluster whose clock was 10 s behind. For that long it showed the old cluster's members as fresh.

**Cause.** A result is fresh while its snapshot is no older than a recent pong's, and that compared the snapshots of two clusters.

**Fix.** A result of another cluster than the one that the client means is stale. The Python and TypeScript clients already judge a result only by its own stream.

**Cost.** Snapshots never go back, so the result stays stale until the new cluster's time has passed the old one's.

**Test.** `StandingQueryTest.aResultOfTheFormerClusterIsStaleThoughTheNewOnesClockIsBehind`.
