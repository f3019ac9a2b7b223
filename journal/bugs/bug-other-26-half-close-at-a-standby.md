# other-26: under TLS, a half-close lost its reply at a node that stands by

**Found by** the independent test of the public port, run by a model, as the rest of [other-7](bug-other-7-batches-readers-and-half-closes.md).

**How it showed.** A caller that sent close_notify after its request got no reply, though its write could apply.

**Cause.** That alert closes both directions of the engine, and such a node did not know for how long to hold it back.

**Fix.** The node has decoded requests since [late-4](bug-late-4-writes-at-a-standby-or-starting-node.md). `OwedReplies` now counts the responses too, and the alert waits only while one is owed.
So neither fault of the first attempt returns: no further decoder reads a stranger's bytes, and an orderly close waits for nothing. The end of the socket's input still reaches the gateway at once.

**Cost.** Under TLS, such a node parses the heads and chunk lengths of HTTP/1.1 responses. That was not measured. It stops counting at a `HEAD` behind 64 unanswered requests.

**Tests.** `HalfCloseTest.itGetsItsReplyThroughANodeThatStandsBy`, which was expected to fail, and `responsesWithoutBodiesDoNotConfuseThatNode`.
