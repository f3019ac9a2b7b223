# doors-2: a narrow link behind a node that stands by was blamed on the sender

**Found by** the independent try of the fixes to the port, run by a model. [The fix of guards-3](bug-new-guards-3-own-backlog-at-a-standby.md) caused it.

**How it showed.** A sender read every reply at once, and had more to send than the link carried. For 15 s all its writes were refused
as its own doing, and 439 of 442 progress lines were fresh.

**Cause.** One reply waited for the link, and the gateway took that for a caller who does not read. The backlog never ended, so neither did the blame.

**Fix.** Only the passing node can tell the two apart. It now names on its link the callers whose replies waited at two looks in a row.
A passed write that is refused is its sender's own doing only within 10 s of such a word, and otherwise counts towards staleness.

A flag on the passed bytes would come too late, since it waits behind the backlog that it explains.

**Cost.** Availability: through such a node, a backlog that lasts 10 s longer than its sender's stall makes results stale. So did writes
behind other traffic, until [ports-3](bug-new-ports-3-own-query-makes-all-stale.md). The link and a passed connection's opening have changed.

**Tests.** `PassedBacklogTest` and `GatewayLinkTest.theGatewayHearsOfACallerWhoKeepsAReplyWaiting`.
