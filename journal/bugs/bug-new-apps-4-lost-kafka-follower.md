# apps-4: records that wait for a Kafka follower are no backlog to `ingest`

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** With three replicas and `acks=1`, a follower died or could not fetch. Kafka went on acknowledging reports, every car
stood still, and results were called fresh.

**Cause.** `ingest` took the high watermark for a partition's end. That stands still until Kafka drops the follower, so the topic looked idle.

**Fix.** `LogEnds` asks each leader where its log ends, with the replica id that Kafka's protocol has for debugging. The broker checks only the
right to describe the topic, which a reader has. It ran against a broker with SASL, TLS and no rights beyond reading. A follower would answer that
id too, so the question names the leader's epoch. The reading ahead of apps-2 had the same mistake, and now uses these ends.

| With three brokers | Fresh lines that were over 1 s behind, before | After |
|---|---|---|
| The follower is killed | 158, by up to 8.9 s | 0 |
| It cannot fetch from the leaders | 876, by up to 42.7 s | 0 |

The logs' ends also lower the cost of apps-1. A record that was written after a look at the end, and then reached a consumer, shows that the
followers still followed. With a busy topic and a follower that only `ingest` could not reach, 407 of 407 lines were fresh.

**Cost.** Results are stale, and `--until-caught-up` waits, while records wait for a follower, also those that `acks=all` has not acknowledged yet.
It was tried only with Apache Kafka 4.4.

**Tests.** `IngestFaultsIT.recordsThatWaitForAFollowerCountAsABacklog` with two real brokers, and `LeadersTest`.
