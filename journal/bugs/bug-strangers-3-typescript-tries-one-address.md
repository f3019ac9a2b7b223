# strangers-3: the TypeScript client tries only the first address of a name

**Found by** the independent test of the clients, run by a model.

**How it showed.** One name had the addresses of three nodes, and the first was frozen or cut off from its peers. A `get` raised after 10 s,
though the other two served. Python was right, since aiohttp takes the addresses in turn.

**Cause.** Node goes to a name's next address only when a connection cannot be made, and such a node still accepts it.

**Fix.** Each new connection starts at the address whose turn was longest ago (`addresses.ts`). A counter would not do, since a DNS server
that rotates could cancel it out. The stream keeps its own turns, so that it and the requests cannot each be left with one address.

**Cost.** While an address is bad, its share of new connections waits for the patience first. Good connections are kept and used again.

**Test.** `addresses.test.js`. In the find's script the `get` is now right with the first node frozen, and with it cut off.
