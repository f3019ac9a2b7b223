# again-1: behind nginx, one cut-off node made all results stale

**Found by** an independent try of the fix for [a sender who stays](bug-new-cluster-4-trailing-gateway-not-in-status.md), run by a model. That fix caused it.

**How it showed.** One node of five reached only the leader. From 12 s after the cut nothing was fresh, though every write applied in time.

**Cause.** nginx leaves a node only for a reply's status, and writes get 200. So the node kept its share, and its refusals looked like those of one sender who stays.

**Fix.** An unready gateway does not count the refusal of a request that a proxy has sent. The same run was then fresh throughout.

**Cost.** A proxy that leads only to that node is not noticed.

**Test.** `ReadinessTest.aBalancerThatKeepsGivingAnUnreadyGatewayItsShareMakesNobodyStale`.
