# A line left its node as fresh when it was 750 ms late

**Found by** the independent check of a record of requests, run by a model.

**How it showed.** A node stalled twice in a row. A line with `"stale":false` then lacked a report that had been acknowledged 758 ms before.

**Cause.** The gateway called a snapshot fresh up to an age of 430 ms. The port gave its frame 500 ms more, counted from when it got it.

**Fix.** The gateway gives each fresh frame a deadline: 500 ms after the time through which a pong would vouch for it. HTTP lines and gRPC messages are compared with that when they are written. Lines that are merged have the deadline of their newest fresh progress, or the earliest since.
A stall between that look and the write remains, so the assumption now says that only pings are safe.

**Cost.** One more look at the timeline for each frame. A line that waits in its node turns stale sooner than it did, by its snapshot's age.

**Test.** `SlowReadersTest.aLineHasOnlyWhatIsLeftOfItsFramesTime` and `soHasAGrpcFrameEvenIfItDoesNotWait` fail with the old allowance. `PongsTest.aFreshFrameTurnsStaleWhenItsOldestMissingWriteIsLate` checks the deadline itself.
