# K59: one of two nodes took 6 to 11 s to stop

**Found by** a model's [check of stops](../476-a-check-of-upgrades-and-stops.md).

**Cause.** A node that the others need stays for as long as its time allows, since one that is down may return. In a cluster of two there is none.

**Fix.** `Handover` stops at once if the status has two members, and the shards name no other keeper.

**Rejected.** Having the leader give no obstacle. Its word that the other node cannot serve alone is true, and operators' tools go by it.

**Cost.** The outage of such a stop begins some seconds sooner.

**Test.** `HandoverTest.oneOfTwoStopsAtOnceUnlessAThirdMayReturn`. It replaces a case of `StopsTest` that was expected to fail, and asked for the rejected way. `StopsTest` now checks the two statuses that the rule tells apart.
