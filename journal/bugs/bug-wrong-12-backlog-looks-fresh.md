# wrong-12: results are called fresh behind a backlog in Kafka

**Found by** an independent test of `ingest`, run by a model.

**How it showed.** While a live `ingest` worked through 1.5 million records, results that were seconds behind were fresh.

**Cause.** A write's time counts from when it reaches a gateway. Nothing told the cluster of writes that wait in a queue.

**Fix.** `Survey` asks for the partitions' ends on threads of its own, and `Lag` knows when each was last caught up, by the
process's own clock. Other processes' partitions are judged by the group's commits. While it is behind, the client sends
`WriteRequest.behind` to every gateway 20 times a second. A gateway passes that on in its beats for 500 ms, and the cuts then
mark all results stale, as they do for lasting refusals. It takes a live call with the write role.

Rejected: the records' timestamps. They come from the producers' clocks, and say nothing while no record is fetched.

**Cost.** Availability: all results are stale while any live `ingest` is 300 ms behind, cannot reach its brokers, or waits for a
record that is refused for memory. 20 small requests a second to the brokers, and commits every 100 ms in place of 500. One
new field in the API, and two between nodes. A group with no running process still marks nothing.

**Tests.** `LagTest` and `IngestFaultsIT.resultsAreStaleWhileItsGroupIsBehindAndItDoesNotStopHalfWay`.
