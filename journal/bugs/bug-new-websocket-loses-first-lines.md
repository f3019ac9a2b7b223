# A WebSocket through a node that stands by lost its first line under TLS

**Found by** a model, whose test for [other-7](bug-other-7-batches-readers-and-half-closes.md) waited for that line.

**How it showed.** On real nodes the first message was progress. The line with the stream's id never came.

**Cause.** Netty removes HTTP's encoder only once the handshake's response has left, and that encoder throws frames away.
On a passed connection under TLS the response had not left when the first line was written. A full socket could do the same
to any WebSocket, and to further lines.

**Fix.** Frames enter the pipeline behind that encoder.

**Cost.** None.

**Test.** `StandbyTrustTest.aWebSocketUnderTlsGetsItsFirstLine`.
