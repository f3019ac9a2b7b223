# hole-1: one token could take all of a node's connections

**Found by** the independent try of the fixes to the port, run by a model. It was left of [guards-5](bug-new-guards-5-first-read-is-not-paced.md).

**How it showed.** A read token held 10,000 connections. Every other caller then got 503, writers and health checks too.
At a node that stands by it took no token, if that node's limit was lower than its gateway's.

**Cause.** A newcomer was refused before it could show its token, and nothing counted connections by token. A node that stands by
took every connection that it had passed on for one with a role.

**Fix.** With `--tokens`, a newcomer always gets in as a stranger, of whom there may be a tenth beyond the limit. Once it has shown
a role it needs a place (`Places`). If none is free, the token that holds most loses its newest connection, provided that it holds at
least two more than the newcomer's. Otherwise the request is refused with the limit's name. A node that stands by tells its gateway
its limit, and the gateway shares that out by the same rule, since only it sees the tokens.

On real nodes, a bystander got in behind 3,200 callers without a token at a small node that stands by, and had got 503 before.

A fixed share for each token was not tried: one token must be able to use the whole limit.

**Cost.** A node can hold a tenth more sockets, and one that stands by a fifth. At the limit, a token with over half of the
connections can lose some to any other token, with their open calls. `/readyz` of a full node with tokens says 200, where it said 503.

**Tests.** `PlacesTest` and `StrangersTest.oneTokenLeavesConnectionsForOthers`.
