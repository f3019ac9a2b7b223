# hole-2: a caller with no token ends a node

**Found by** the independent test of the public port, run by a model.

**How it showed.** A node with TLS, tokens and 1 GB ran out of heap after 59 gRPC health watches with a gzipped name of 16 MB,
after 58,000 plain ones, or after 1,100 connections that each sent 32 KB of short headers and no end.

**Cause.** Memory was counted by call, and only a call with a role had an account. Nothing counted a head, an open call, or what
a request to the open services unpacks to. Reading found more of the kind: pipelined requests that were decoded ahead, the
body of a request that was about to be refused, what gRPC keeps for a call that does not ask for it, and the `--metrics` port,
which had no limit on connections.

**Fix.** `Holdings` stands first in every pipeline. Until a request has shown a role it charges every byte read or unsent, and
what the decoders make of them, to a quarter of the callers' buffers. When that quarter is full the largest connections are
closed, so a small health check always gets in. After that it charges heads, open calls and untaken messages to the buffers
themselves. `OpenCalls` unpacks at most 16 KiB. A body is kept only after the role check. The metrics port closes its oldest
connection beyond 32, and a heap under 240 MB takes fewer than 10,000 connections.

A first version also counted the unsent bytes of admitted HTTP callers, which their exchanges count already. Another counted
the bytes that came for a failed gRPC call, which are thrown away, and so now and then refused the call after it. Existing tests caught both.

**Cost.** Each read of a gRPC connection walks its open calls. An open call counts 3 KiB, which is an estimate. Not measured.

**Tests.** `StrangersTest`, and `MetricsPortTest.theOldestOfTooManyConnectionsIsClosed`.
