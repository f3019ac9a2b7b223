# A burst of short gRPC calls through HAProxy gets 503 from a healthy node

**Found by** an independent tester, run by a model, as a lead.

**How it showed.** Ten clients each made 100 lookups at once through the recipe. In every such burst 430 to 900 got 503, and
340 to 860 with 0.4.0, so the node's pacing is not the cause.

**Cause.** The recipe passed each call on as HTTP/1.1, over a connection of its own. A thousand handshakes outlasted its 500 ms
for connecting, and its checks timed out behind them.

**Fix.** gRPC has a backend of its own with `proto h2`. With `alpn h2` alone HAProxy still opened a connection for each call of a
first burst. `http-reuse always` helped, but would put callers with different tokens on one connection.

Warm bursts now all succeed, in 0.3 to 1 s in place of 2.5. One of two first bursts at a cold node had 64 failures, since a check
timed out while node, HAProxy and clients shared three cores.

**Cost.** A fourth check of each node, twice a second. Users copy the recipe again.

**Test.** `.ci/extra.d/balancers` checks that both recipes pass gRPC on as HTTP/2.
