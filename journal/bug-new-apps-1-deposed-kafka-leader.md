# apps-1: `ingest` stays with a Kafka leader that has been replaced

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** A partition's leader was cut off from its peers and the controller, but not from `ingest`. Producers went on to the
new leader, and results were called fresh while up to 41 s behind the topic, until the cut healed.

**Cause.** Such a broker never learns that it has been replaced. Kafka's clients ask a broker that they are connected to, so they
got the old leader and the old ends from it, and no error.

**Fix.** `Canvass` asks every broker for its view ten times a second. `Leaders` confirms a leader only as of the time at which all its in-sync
replicas knew of no later epoch, and `Lag` takes no end of an earlier one. A partition or topic that only some brokers know counts as lag too.
When a broker stays outdated for 2 s, `ingest` opens new clients at the others.

Comparing epochs alone would miss a cut that leaves `ingest` on the old leader's side, where nobody contradicts it. Kafka's public clients cannot
ask a chosen broker, so `BrokerLinks` uses the client beneath them.

| With three brokers | Fresh lines that were over 0.5 s behind, before | After | Stale for |
|---|---|---|---|
| The leader is cut off from its peers | 799 | 0 | 5 s |
| `ingest` is cut off with it | 825 | 0 | The whole cut |
| The leader is killed | 0 | 0 | 10 s, as before |

**Cost.** Ten small requests a second to each broker. Results are stale while an in-sync follower is silent, until Kafka drops it, by default
after 9 s if it has died; the partition's end stands still then too. A new version of Kafka's client may need changes in `BrokerLinks`, `Canvass` and `Batches`.

**Tests.** `LeadersTest`, and `IngestFaultsIT.leavesALeaderThatDoesNotKnowThatItHasBeenReplaced` with two real brokers.
