# cluster-4: `status` does not name a gateway that trails the cuts

**Found by** the independent try of the fixes to the cluster, run by a model. A fix of [hang-10](bug-hang-10-stalls-that-outlast-their-cause.md) caused it. **It is open.**

**How it showed.** With 170 ms each way to the others, a gateway refused every write and failed `/readyz`, while `problems` was empty.
0.4.0 took most of those writes, and made every node's results stale, which is why that fix stays.

**Cause.** A trailing gateway is left out of those that keep refusing, and `Problems` has no line of its own for it.

**Not tried yet.** The cutter's news could list such gateways.

**Test.** `ReadinessTest.theStatusNamesAGatewayThatFollowsTheCutsFarBehind`, which is expected to fail.
