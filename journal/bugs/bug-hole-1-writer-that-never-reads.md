# hole-1 came back: a writer that reads no replies kept its space stale for minutes

**Found by** a developer, a model, who ran the scripts of 0.4.0's bugs again.

**How it showed.** A sender with the write role pipelined requests, read nothing and stayed connected. Its space was still stale a minute after its last byte. Other spaces were fresh.

**Cause.** Since [late-1](bug-late-1-writes-turned-away-at-the-port.md), writes that wait behind unread replies keep a ticket open. That is right, since they are missing.
But only the limit of 300 s for idle connections ended it, and nothing did for a gRPC stream whose transport still answers pings.

**Fix.** While live writes wait like that, the node hangs up once the sender has read nothing for 30 s, as it does on a subscriber (`StuckSender`). The ticket lapses 10 s later.

**Cost.** The space is stale for those 40 s, where 0.6.0 called it fresh without the writes. Other gRPC calls on that connection end too.

**Tests.** `pipelinedWritesWhoseRepliesAreNotReadKeepTheirSpaceWaitingFor30Seconds` and `andSoDoesAStreamThatReadsNoReplies` in `IntakeTest`, which fail without the fix.
