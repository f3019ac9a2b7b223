# K199: parking made `ingest` replay old removals, and call a drain fresh

**Found by** the independent test of [the fix of K51](bug-K51-ingest-waits-at-a-new-id.md), run by a model. That fix caused both.

## Old removals

**How it showed.** One record was parked. Cars were removed through Kafka and forgotten, and 20 of their ids were used again. After a restart of `ingest` those vanished, and answers were fresh.

**Cause.** The commit stayed at the parked record, so the restart applied everything since once more. A removal has no time by which the ledger could tell it from a new one.

**Fix.** A commit lists where each parked object's records begin, and how far the reader had gone on. The next reader applies only those objects' records up to there. It skips nothing of a later leader's epoch, in case the log was cut short.

**Rejected.** To judge a replayed removal by the object's stored time, which trusts the producers' clocks.

**Cost.** A commit's text has room for 600 objects in a partition, so reading stops beyond that.

**What is left.** The list is not read if Kafka has lost the group's offsets, after a reset of those, or by the sort after a topic has grown. Records are then applied again from the first parked one, so the same loss needs one of those, a `forget` and a reused id, all while a record is parked.
It would take real brokers and the 60 s of `forget`, so it has no quick test.

## The drain

**How it showed.** Room was made for 30,000 parked ids. Their new reports showed after 9 s, and nearly all answers meanwhile were fresh.

**Cause.** Only the objects that had found room counted as missing, and there were none after every second retry.

**Fix.** Once one has found room, all count until they are refused again, and are tried without a pause. That still left the second between two tries, so the source now vouches only up to the last try, and there are ten in a second.

**Cost.** While any record is parked, the source is about 150 ms further behind. Each place that comes free makes results stale for one round of the parked objects, if that takes over 400 ms.

**Tests.** `PartitionsTest.theNextReaderRepeatsOnlyTheParkedObjectsRecordsEvenIfItIsStoppedMidway`, `aCommitWithTooManyParkedObjectsVouchesOnlyForThoseThatFit`, and `ParkedTest.andOnceOneHasFoundRoomAllUntilTheyAreRefusedAgain`.
