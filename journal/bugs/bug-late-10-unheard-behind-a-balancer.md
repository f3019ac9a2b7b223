# late-10: behind a balancer, only a cut-off node hears that writes wait

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** A pinned Java client wrote through the HAProxy or nginx recipe while one node of three was cut off for 3 s. In 8 of 27 cuts, the other two gave fresh answers without its writes for 2.6 to 3.0 s.

**Cause.** The client told of its wait on one link for each address, and opened more only after silence. But a node answers that word at once, cut off or not. If the balancer led the writes and the word to the same node, nobody else heard.
The writes stayed there too, since only a quiet link got a spare. Python and TypeScript kept one connection for their words, which is the same fault behind a balancer that passes connections on whole.

**Fix.** An answer to that word now counts for nothing.
- `WaitLinks` opens eight further links within 160 ms to addresses that are no node's own. It replaces the oldest three at each wait and each second, since the balancer may have had few nodes when they were made.
- Python and TypeScript cannot tell a balancer from a node. They use three more connections each 100 ms, up to at least nine, however few the addresses, and renew the further ones every 2 s.
- `WriteLinks` replaces a link through a balancer once its node fails a request and gives no time, as a node without a lease does. A node that is only overloaded keeps its link.

Holding the answer back until a cut has the word was not chosen: the silence would take 100 of the 200 ms that are left, and nodes of 0.6.0 would still answer at once.
Watermarks and `ingest`'s word that it is behind needed no change, since a node does hold those answers back.

**Result.** In 18 cuts behind the recipes, no fresh answer lacked a Java write of over 0.41 s ago. For Python and TypeScript behind HAProxy in TCP mode it was 0.40 s, in 6 cuts each. With a late source, or a sender that is behind, no answer was fresh in 6 cuts each.

**Limit.** The balancer chooses the nodes. One that picks at random leads all nine connections to the same one of three nodes once in 20,000 times, and one that keeps each client at one node always does. No client can get round that: nobody then hears the sender.

**Cost.** A client whose writes wait, and that has a single address, makes up to eight more handshakes at once and three or four a second after that. It sends 180 words a second instead of 20. Java does so only behind a balancer or before its first status, and keeps the links for 30 s.

**Tests.** `BalancedWritesTest`, and the cases on "ever new connections" in `test_backlog.py` and `backlog.test.js`. They fail without the fix, but for the two that forbid needless links.
