# ledger-1: a gateway that was cut off from most nodes stayed ready

**Found by** the independent test of the ledger, run by a model.

**How it showed.** A gateway lost its links to the four region nodes of seven. For 42 s it was ready and applied writes, while each query by place
waited 3 s and got 503. No answer was wrong.

**Cause.** It asked only whether the leader heard a majority, and whether it reached the ledger itself.

**Fix.** It pings the other members too, and refuses while most are silent and the leader hears one of those. Above 25 members it pings a
sample, in which each zone has its share. On real nodes it was then ready in 0 of 79 looks.

**Cost.** Seven small messages a second each way between each gateway and up to 25 more nodes, and a longer poll. Such a gateway now refuses writes
that would have applied. A sample can misjudge a cut of about half of a large cluster. A gateway that reaches most nodes, but
neither twin of some box, is still ready.

**Tests.** `CutOffGatewayTest`, whose case for that is expected to fail.
