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

**Cost.** Ten small requests a second to each broker. A quiet partition makes results stale, and `--until-caught-up` wait, while one of its in-sync
followers does not answer `ingest`: until Kafka drops that follower, or for as long as only `ingest` cannot reach it. From the leader's side
that looks the same as the second row. A busy partition needs no answer, since each replicated record shows that the followers still follow.
A new version of Kafka's client may need changes in `BrokerLinks`, `Canvass`, `LogEnds` and `Batches`.

**Tests.** `LeadersTest`. `IngestFaultsIT.leavesALeaderThatDoesNotKnowThatItHasBeenReplaced` has two real brokers, but passes without the fix too:
its cut stops the old leader's heartbeats, and seemingly not its reading of the controller's log.
