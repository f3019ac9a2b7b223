# loads-1: the wait for senders ran out while no node was ready

**Found by** an independent try of the fix of [outage-1](bug-new-outage-1-first-sender-speaks-for-all.md), run by a model.

**How it showed.** An `ingest` behind HAProxy was 7 to 11 s behind after an outage, and results were fresh for up to 0.4 s. It took a second `ingest` with direct addresses, or the loss of all region hosts.

**Cause.** Cuts go on while the regions load, so the wait was counted though no balancer could pass a sender on.

**Fix.** The wait begins anew for as long as the cluster says that it does not serve. Four runs of the two cases had no such line.

**Cost.** With `ingest`, the 1.5 s of staleness now follow the loading of the regions.

**Test.** `SenderBehindTest.theWaitBeginsOnlyOnceTheRegionsServeAgain`.
