# other-7: a bad write fails its batch, a stalled gRPC reader stays, a half-close loses the reply

**Found by** the independent test of the public port, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| One malformed write failed a gRPC batch that was compressed or over 1 MB | The count of a large message's entries went into each write, and threw for the whole | A malformed write counts as the most that its bytes could hold, and fails alone |
| A gRPC subscriber that took nothing was not counted or ended in 55 s | Only HTTP had the rule of 2 s. gRPC waited for a megabyte of backlog | Both use `Standstill` |
| Under TLS, a caller that shut its side down after its request got no reply, though the write applied | Netty's BoringSSL engine closes both directions at a close_notify | `Goodbye` keeps that record from the engine until the whole requests are answered |

The alert is encrypted, so it is known by its length, and only when one read ends with it. The lengths are those of OpenSSL
and the JDK. A client that pads it otherwise is not covered.

A node that stands by could not tell whether more input was needed, and lost the reply until `PassedRequests` looked on there. It
decodes the requests that it passes, and the record is held only between two. The socket's end goes to the gateway at once. On real
nodes 10 of 10 such requests got their reply, and none before. The JDK's engine can half-close, but its handshakes would run
cold on the thread of the link to the gateway, so it was not tried.

**Cost.** A node that stands by decodes the heads of HTTP requests under TLS. Not measured. A caller there who sends the alert and
leaves its socket open is hung up on only after 10 s of silence.

**Tests.** `RealNodeTest.aMalformedWriteFailsAloneInACompressedBatch`,
`GrpcFlowTest.aSubscriberThatTakesNothingForTwoSecondsHasAnEndlessBacklog` and `HalfCloseTest`.
