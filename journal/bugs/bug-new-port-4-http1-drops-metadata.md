# port-4: gRPC over HTTP/1.1 loses the cluster's id

**Found by** an independent try of the fixes to the public port, run by a model.

**How it showed.** A write that named another cluster in `starling-cluster` was applied if it came as HTTP/1.1, as through HAProxy.

**Cause.** That path copied a fixed list of four headers into the call's metadata.

**Fix.** It copies every header whose name gRPC allows for text, so the marks of a proxy arrive too. It cost nothing.

**Test.** `BalancerTest.grpcPassesAsHttp1ButNotFromAnotherSite`.
