# A slow reader of events never saw them turn stale

**Found by** the independent test of late writes, run by a model, on real processes.

**How it showed.** A Java reader that was 8% slower than its stream fell ever further behind. Its frames were seconds old, and fresh.

**Cause.** The client dated a frame only by the one before, and allowed a tenth for the cluster's clock. The frames waited in buffers, where the node's own check had passed them already.

**Fix.** Once a second, a stream that is being read lists one fence by name. That snapshot has all that was acknowledged before the call left, so it dates the frames' snapshots by the client's clock (`SnapshotTimes`). The estimate from frame to frame stays, for the time until the first reply.

**Rejected.** A smaller allowance only slows the drift, and makes all frames stale for good once the cluster's clock has run slow. Opening the stream again to date it would repeat frames on the narrow links that cause the delay.

**Cost.** One small read a second for each stream. A frame now also ages by the way to the node, as a pong does.

**Test.** `OwnWritesTest.framesTurnStaleOnlyIfTheirReaderFallsBehindTheCluster`.
