# A refused report could have applied behind a proxy

**Found by** the project's own test of balancers. It was known bug 67, and an assumption hid it.

**How it showed.** A proxy that adds no header sent a report to one node, which applied it, and again to another, which called it `refused`.

**Cause.** A node that saw no sign of a proxy doubted only marks and fences.

**Fix.** It doubts every write, unless the caller has said that no other copy exists, or has named the node's own address as the one that it dialed. The clients do the latter.
To believe a `Host` that is the node's address would have kept `refused` for `curl`, but a proxy may write that header too.

**Cost.** A caller without a client library gets `unknown` with no `until` for each failure, unless it sends `Starling-May-Repeat: false`. So does a client behind address translation. The cause is still in `error`.

**Test.** `BalancerTest.aWriteThatAProxyHasRepeatedWithoutAWordIsNotCalledRefused`, which had once been expected to fail and was then dropped.
