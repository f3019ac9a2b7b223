# `recover` never ended while clients were running

**Found by** [following the manual](../677-a-last-check-of-the-release.md) with a forwarder still running. `recover --confirm` took the survivor out of its cluster, printed "Connection closed" for five minutes, and failed.

**Cause.** A node that keeps refusing writes hangs up on every caller within 5 s, so that a balancer sends them elsewhere. A recovery's stages take longer, and begin again with each call.
The earlier tests had stopped their clients, so their survivors refused nothing.

**Fix.** The node spares a connection that carries a call of `recover`, and closes it once that call has ended. Only an operator's token can make such a call.
A longer wait for everybody would have kept callers on a useless node, and still been too short for a large fleet.

**Cost.** None for other callers.

**Test.** `PartingsTest`. With the fix, one survivor of three and two of five were recovered on real processes while clients kept writing.
