# A node hung up on writes that nobody then counted

**Found by** the independent test of staleness, run by a model. K123 and the close in the third assumption were the same bug.

**How it showed.** A node stalled while a connection's first write arrived, or while over 256 KiB waited. It woke, ran its timers, and hung up. Results were fresh without the write until its retry. A write that crossed a close was lost in the same way.

**Cause.** About 40 calls closed sockets. Only two handlers asked afterwards whether bytes had been lost, and a connection had neither before its first request.

**Fix.** Every close leads to `Closing`, which reads first and then lingers. [Journal 1140](../1140-one-class-closes-connections.md) has the design, its cost and what is left.

**Test.** `ClosingTest` closes nine kinds of connection at six stages in three ways, with and without TLS, at a gateway and at a node that stands by. Each write must leave a ticket with its row, and a stranger's bytes none. It fails if `Closing` closes the socket at once.
