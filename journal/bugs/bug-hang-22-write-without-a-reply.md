# hang-22: a write gets no reply as an outage begins

**Found by** the independent tests of histories and of freshness, each run by a model. Earlier histories had shown it without a cause.

**How it showed.** After a quiet spell, a second write came 97 ms after the first, and the other nodes froze. It got no outcome, and the node hung up after 4 s.
Also, streamed requests at a cut-off gateway ended with lines unanswered.

**Causes.** `WriteRouter.tick` stopped its timer while a request still waited for the next beat, so nothing gave that write up.
And `Partings` closed each socket a second after the node began to send callers away, whatever was open on it.

**Fix.** One condition decides both whether to beat and whether to tick. `Partings` first stops the connection's `OpenWrites`: each takes no more, answers what it has taken, and ends.
Over HTTP a last line says after which line nothing applied. Over gRPC the stream ends as `UNAVAILABLE`. Changes of fences take part too.

**Cost.** A connection with open writes closes 0.2 s later, or up to 5 s later if its caller does not read.

**Tests.** `OutlivedWritesTest.aWriteThatWaitsForTheNextBeatAsTheOthersFreezeGetsItsOutcome`, and two cases of `PartingsTest`. All three fail without the fix.

The independent test of this fix, run by a model, found [the same at a clean stop](bug-hang-31-no-reply-at-a-clean-stop.md).
