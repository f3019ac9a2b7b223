# `ingest` read on while only a broker that it could not reach knew of a growth

**Found by** the authors of [the growth check](../740-ingest-asks-all-brokers-and-checks-all-keys.md), who made it an assumption (A7). It was not shown on real processes.

**How it would show.** A producer hears of added partitions from that broker. An object's reports are then reordered, and lose fence events.

**Cause.** `BrokerLayouts` excused any broker whose connection failed, unless it led a partition.

**Fix.** Every broker that the answers list must answer, or the records wait and the log names it. A broker that another no longer lists has lost the controller, so its own list does not count. Otherwise it would keep a dead one listed for ever.

**Cost.** With two real brokers, killing the one that held nothing stopped `ingest` for 7.9 s in one run. The earlier rule lost no time there. The bound is Kafka's `broker.session.timeout.ms`, of 9 s. Results are stale meanwhile. A killed in-sync replica already made them stale for as long.
A broker that `ingest` can never reach now stops it for good, with a message.

**What is left.** A broker that has only just joined, or is no longer listed, may know of a growth before all listed ones do. That takes all of those lagging behind the controller at once.

**Tests.** `BrokerLayoutsTest`, whose `onlyTheLeaderMustAnswer` had asserted the old rule, and `IngestBrokersIT.waitsForAKilledBrokerOnlyWhileKafkaListsIt`.
