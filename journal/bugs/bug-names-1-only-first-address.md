# The Java client only ever tried a host name's first address

Found by the independent test of clients and connectors, run by a model.

**How it showed.** One name had the addresses of three nodes, and the node at the first was silent, frozen or cut off. A `pinned` client applied none of
about 400 writes in 90 s, and `starling get` always failed.

**Cause.** gRPC goes on to the next address only when connecting fails. A frozen or cut-off node accepts, and the client gives a silent one up before the
connect times out. Each new channel began at the first address again.

**Fix.** `AddressTurns` counts, for each name and across a client's threads, how often a connection has failed. `RotatedNames` wraps gRPC's resolver and
rotates the addresses by that count. The authority stays the name, so TLS verifies it as before. Shuffling was not taken: a command has time for only
a few tries, and would fail by chance.

That alone left `starling get` failing. With one given address a call starts at once, and it stayed on the connection that the directory had given up.
Now `Calls` also sends it over the new connection once that answers, within the budget of repeats. The first attempt goes on, since it may only be slow.

All of about 450 writes now apply under each of the three faults, and `starling get` succeeds.

**Cost.** Each silent address that comes up in turn takes 2 s of a call's time, and 5 s of a stream's. That includes an address that never works and
drops packets, such as a filtered IPv6 one, which was not tried before if it came second. An export that starts at a silent address waits 30 s before
`backup` starts again.

**Test.** `SeveralAddressesTest`.
