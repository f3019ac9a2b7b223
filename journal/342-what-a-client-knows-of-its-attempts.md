# What a client knows of its attempts

## No other copy

A node calls a mark `refused` only if no proxy can have sent a copy elsewhere. The first plan was for clients to send
`Starling-May-Repeat: false` to addresses that a node advertises. It was dropped before it was built, for three reasons:

- Python and TypeScript would have had to fetch the status, which fails in just the outages that cause refusals.
- The addresses behind a shared name are not advertised under that name.
- A mesh proxy keeps the address, and `false` would have overridden the headers by which it shows itself.

Instead a client sends `Starling-Dialed`, and the node compares it with the address on which it accepted the connection. Clients keep
no state for it. On a node without a majority, all three got `refused` for a claim directly, and `unknown` through a TCP proxy. Behind
NAT, or a node that stands by, they get `unknown` where `refused` would have been true.

## Stamps

A proxy held one report from each client for 2.5 s, against a deadline of 1 s. None of the three applied. The Java client shares one
stream among its requests, so a small one can wait behind a large one. It therefore allows 5 s while 16 KB are unanswered there, and
30 s for writes that are not live.

## Order

Since tags and removals have versions, the order in which reports and removals arrive no longer changes the final state. The four
kinds of write, and the rules by which one overtook another in a long row, became one rule: a mark goes alone. A thousand reports
that take turns to have tags now need one request, where Python and TypeScript needed twelve.

## A watch after its loop

The manual's loop never closed its watch. Closing it at the loop's end would break programs that loop over one watch twice, and
JavaScript's finalizers are not prompt. So the watch is taken off the node after two unused seconds, and comes back at its next use.
A program that reads `result` only after that gets one stale result.
