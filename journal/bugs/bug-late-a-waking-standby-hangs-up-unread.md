# A node that stands by wakes, and hangs up on writes that it has not read

**Found by** the independent test on real processes, run by a model, in [a record of 30 nodes](../1030-the-last-recorded-check-of-0.8.0.md). 0.7.0 has it too.

**How it showed.** A node that stands by was paused for 2 s, while eight lines of an open feed reached its machine. It woke and ended the feed without replies. A second later, 98 results were called fresh without one of those lines.
On nine nodes it showed in 11 tries of 12, with a feed or a kept connection, and lasted until the write's retry.

**Cause.** On waking, the link's overdue timer found the gateway silent, and closed all its callers before their sockets were read. The node accounts only for writes that it has read.
A write that crosses the close of its connection is among the assumptions, but these had arrived long before.

**Fix.** At the close, `WriteTap` gets up to 256 KiB that were unread, as an HTTP connection of a gateway does. It passes none of that on, and opens tickets for it. If more is left within a body, the whole space is stale.
In four tries, results were then stale at most 0.13 s after the node woke.

**Test.** `LostGatewayTest.aWriteThatIsUnreadWhenTheNodeWakesAndHangsUpCountsToo`, which fails without the fix. The case of over 256 KiB has no test, and TLS and gRPC were not tried.

**What is left,** by a second reader, also a model. If over 256 KiB are unread and that limit falls exactly between two requests, the later ones count for nothing (K123).
Any caller that is closed with unread bytes now gives tickets to all writes that went to that gateway in the last 500 ms. Those end as soon as the writes apply.
