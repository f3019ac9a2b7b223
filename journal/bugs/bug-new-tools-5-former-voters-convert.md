# Former voters converted their folders, though no voter ran the new release

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** Seven nodes of 0.4.0 were stopped one by one, so that the votes moved on. The first three were started on
the new release, and converted their folders. The old release could then no longer open those.

**Cause.** The gate counted a majority of the voters that the node's own folder named, and a node that stopped early has missed who took its place.

**Fix.** Waiting nodes tell each other the newest voters that they know of, and each waits until it has heard a majority of the
newest. A change of voters is stored by a majority, so one of the nodes that are heard knows of the next.

**Cost.** One field in a message between nodes.

**Test.** `UpgradeGateTest.formerVotersWaitForAMajorityOfThoseWhoTookTheirPlace`.
