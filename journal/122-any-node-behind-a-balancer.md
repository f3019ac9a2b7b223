# Any node behind a balancer

## The problem

Beyond eight nodes some stand by, and half of the requests through a round-robin balancer got 503.

## Options

Only the last was built.

| | |
|---|---|
| Every node is a gateway | Each one adds a sender to every host and ledger node, which is the cost that limits a large cluster. |
| Redirect | gRPC and browsers' WebSockets follow none, and the gateways' addresses may be private. |
| Forward each operation over gRPC | Exact about each write's wait, but it needs a token of its own, and repeats every call's flow control. A large live body would be refused whenever the node parsed it slowly. |
| Pass the bytes on | One class for every protocol. Back pressure reaches the gateway's socket, where it counts. |

## Time at the passing node

A gateway cannot know of bytes that wait at a paused node. To count them it would have to wait for a beat from each passing node, and the silent loss of any such node would then hold every result back, which the design is meant to prevent. So that time is bounded and not counted: the node hangs up on bytes that may have waited 300 ms. In the worst case a write is thus 800 ms old, from that node's machine, before results are marked.

## gRPC through a proxy that offers both versions

A browser and such a proxy offer the same list, so no choice in the handshake suits both. HTTP/2 for JSON would mean sharing one connection between gRPC's handler and ours. To reset such streams with `HTTP_1_1_REQUIRED` relies on clients trying again, which a program written against 0.3.0 need not do. So the node keeps choosing HTTP/1.1, and takes a gRPC call as a chunked request with trailers. `verify` passes that way through HAProxy.
