# other-7: a bad write fails its batch, a stalled gRPC reader stays, a half-close loses the reply

**Found by** the independent test of the public port, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| One malformed write failed a gRPC batch that was compressed or over 1 MB | The count of a large message's entries went into each write, and threw for the whole | A malformed write counts as the most that its bytes could hold, and fails alone |
| A gRPC subscriber that took nothing was not counted or ended in 55 s | Only HTTP had the rule of 2 s. gRPC waited for a megabyte of backlog | Both use `Standstill` |
| Under TLS, a caller that shut its side down after its request got no reply, though the write applied | Netty's BoringSSL engine closes both directions at a close_notify | `Goodbye` keeps that record from the engine until the whole requests are answered |

The alert is encrypted, so it is known by its length, and only when one read ends with it. The lengths are those of OpenSSL
and the JDK. A client that pads it otherwise is not covered.

**Left open, and [fixed later](bug-other-26-half-close-at-a-standby.md).** A node that stands by parses no HTTP, so it cannot tell whether more input is needed, and there the reply is
still lost. A lost reply means `unknown`. The JDK's engine can half-close, but would change the cost of every connection, and
was not tried.

**Tried, and undone.** Such a node decoded the heads of the requests that it passes, and held the record only between two. Then 10 of 10 got their reply.
But an independent try, run by a model, found two worse bugs in that. Each decoder kept a buffer as long as its longest line, so 2,714 callers with no token ended
a small node (ports-5). And it saw no replies, so an orderly close took 10 s (ports-4).

**Cost.** None that was measured.

**Tests.** `RealNodeTest.aMalformedWriteFailsAloneInACompressedBatch`,
`GrpcFlowTest.aSubscriberThatTakesNothingForTwoSecondsHasAnEndlessBacklog` and `HalfCloseTest`, whose
`itGetsItsReplyThroughANodeThatStandsBy` is expected to fail.
