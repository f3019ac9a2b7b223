# operator-7: `backup` saves another cluster that is at one of its addresses

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** With `--server A,B`, where B had gone to another cluster, 6 of 8 backups replaced the good file and exited 0.

**Cause.** The Java client trusted each given address, and sent its first calls before any had answered.

**Fix.** `Identity` settles the cluster before any call takes effect. The given addresses that answer within 500 ms of the first
must agree, or calls fail and name them. See also [clients-6](bug-new-clients-6-other-cluster.md).

**Cost.** A client with several addresses starts one round trip later, and 500 ms later if one is silent. If only the stranger
answers, nothing shows that it is one.

**Test.** `UnevenGatewaysTest.doesNothingWhileTheAddressesAreOfDifferentClusters`.
