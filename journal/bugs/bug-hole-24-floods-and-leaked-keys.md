# A flood without a token delays writers, and a leaked key cannot be revoked

**Found by** earlier independent tests, run by models. These were known issues, and are narrowed here, not closed.

## The flood

**How it showed.** One machine's tokenless connections ended other callers' greetings at the limit of connections, and a new writer waited behind all of them.

**Cause.** Callers who had shown no token were all alike. The oldest made way, and each connection had its own share of a loop's time.

**Fix.** They are told apart by address, or by the /64 of an IPv6 address. The address with the most strangers gives up its oldest (`Places`). Addresses share the time for new connections and for waiting reads evenly (`Lines`).

**Cost.** While a loop is overrun, all the callers behind one balancer have one share.

**What is left.** Before its token, a writer looks like one of a flood from many addresses, or from its own balancer.
Any flood can still make results stale, since an unread connection may hold a valid write. That goes for one that has just been answered with 401 too: proxies carry many callers' requests over one connection.
Passing such connections over would call results fresh without those writes, and a flood would only open new ones.

**Tests.** `PlacesTest.strangersFromOneAddressEndNoGreetingFromAnother` and `FloodTest.aFirstWriteOvertakesAFloodOfShorterCallsFromAnotherAddress`.

## The key

The only advice was to restart all nodes under a new authority. But `ca.crt` may hold two, so three rolling restarts do it without an outage. That needed no code, and is now [documented](../../docs/operations.md#security).
On three real nodes, every node took a write after each of the nine restarts.

**What is left.** The leaked key works until the last round. Revoking one certificate is a feature, and was not built.

**Test.** `TransportTest.aRotationToANewAuthorityKeepsNodesTogetherAndEndsALeakedKey`.

## What a space can tell of the others

The parts of a `forget`, and the ordinals of visits in a backup, count by shard. So they tell roughly how large and how busy the cluster is. Cursors count by channel, and tell nothing.

This is left as it is, and no fix was tried. Spaces share threads and memory, so a space can learn the same from how long its writes take, and from how many ids it can add. Only separate clusters hide that.
`SideChannelsTest` shows it, and is expected to fail.
