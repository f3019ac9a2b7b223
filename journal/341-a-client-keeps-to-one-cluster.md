# A client keeps to one cluster

## The problem

Clients chose their cluster by a vote of their addresses, with a second vote inside each name, so that they could follow a restore.
At the start the Java client let one address speak for a whole name. With a stranger at the first of three addresses, `backup` saved
an empty cluster and exited with 0, in three runs of three. And no vote can tell a restore from a stranger who has taken over most
addresses.

## The rule

A client that is given an id uses only that cluster. Otherwise the addresses must agree at the start, and the client keeps to that
cluster for its life. Following a restore now takes a restart, which is the operator's word that the new cluster is meant.

An address may be silent at the start and name another cluster later. These ways to treat it were weighed, and only the last was built.

| Option | One address was up, and it was the stranger | Two agreed, and a stranger takes over the third |
|---|---|---|
| Ignore late answers | Writes go to the stranger for ever. The Java client of 0.5.0 stopped here. | Goes on |
| Any late answer counts as part of the start | Stops | A healthy client stops |
| The start lasts until a second address has spoken | Stops | Goes on |

## Two holes that showed while building it

- The Java client learnt a node's cluster from its status, which needs a leader. So in an outage only the stranger would have had a
  voice. A node now names its cluster in the headers of that call, at once. With a leaderless node and a healthy stranger behind one
  name, all three clients refused to start, and with the id they waited for their own.
- With one address, clients used to call before they knew the cluster. Behind a balancer the write stream could then reach another
  cluster than the status had. Now all ask first, which costs one round trip at the start.

Python and TypeScript used to start as soon as most addresses had answered. Now a silent address costs half a second at the start,
as it always did in Java.

A client without an id that reaches only a stranger still uses it. Its inputs are the same as if that cluster were its own.
