# wrong-11: `ingest` skips records without a word

**Found by** the independent test of the connectors, run by a model. The log that is cut short was one of its leads.

**How it showed.** After a topic was deleted and made again, 1,000 of its 3,000 records were never read. After retention had
passed the group's offset, `ingest` went on with lag 0, and busy cars stayed free.

**Cause.** An offset was kept by the topic's name alone, and committed again and again. `auto.offset.reset=earliest` also
covers an offset that is out of range.

**Fix.** The consumer resets nothing. `Partitions` decides where each one goes on: from 0 if the topic's id has changed, back
where Kafka has cut the log, and nowhere at a gap, where the command exits and names the way on. Commits carry the topic's id.
`Reader` gives out no record unless it has seen the ids within about 200 ms: a new topic that has grown past the old offset gives
no error, and its later reports must not go first.

**Cost.** A question to the brokers ten times a second. A gap now needs an operator. A group whose
offsets Kafka has expired looks like a new one, and only gets a warning.

**Tests.** `IngestFaultsIT.readsATopicThatWasMadeAgainWhole` and `stopsAtAGapAndGoesBackInALogThatWasCutShort`.
