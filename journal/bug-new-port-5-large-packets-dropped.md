# port-5: a gateway whose links drop large packets stays ready

**Found by** the independent try of the fixes to readiness, run by a model. 0.4.0 has it too. **It is open.**

**How it showed.** With packets of over 1,200 bytes dropped between one node of five and all but the leader, that node stayed ready and
applied no write. Its refusals made the other nodes' results stale for 85 to 91% of the time. No answer was wrong.

**Cause.** `LedgerReach` judges by small pings, on other connections than the batches use.

**Not tried yet.** Large pings would block the connection that also carries heartbeats, so the node might be removed. The manager's bad links
would be forgotten as soon as the unready node sends nothing large, and it would flap. Large pings on the batches' own connections may serve.

**Test.** `ReadinessTest.aGatewayWhoseLinksDropLargeMessagesIsUnready`, which is expected to fail.
