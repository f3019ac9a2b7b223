# Readiness at elections, and as a type

## A cut-off node turned ready at an election

A node that reached only one of four others passed `/readyz` for up to 0.3 s when the lead moved to that one. A gateway excuses the silence of nodes that the leader does not hear either, since those are probably dead. A new leader's first polls said that of every member that had yet to answer.

Such a member's age is now unknown, and the gateway keeps what it knew until the leader has heard the member or found it silent. The scripted test failed 3.4 s into its watch before, and passes now. On real processes the node passed `/readyz` at no time.

Never letting a peer's last sign of life go back would have been shorter, but was not built. A gateway without polls assumes that all peers live, and that guess could then never be corrected.

The same happened when a node with bad links was removed and admitted again. The poll in between named no peers, so it forgot their silence, and was ready until it had counted its pings anew. `ReadinessTest` showed that once other changes had shifted its timing. Such a poll is now ignored.

## One type

The causes of being unready were sentences in several fields, which other threads read one by one. A lease now publishes one immutable state. It gives the cause, the words and the start of the unbroken spell. The start follows from the views and cuts, where it used to be the time of the first look. What a node that stands by adds is decided in one class, for HTTP and gRPC.

The write actor and the query actor each still have a lease. With a shared one, either a stalled query thread would pass `/readyz`, or it would make the node hang up on writers. `/settledz` stays a question of its own, since only the leader can answer it.
