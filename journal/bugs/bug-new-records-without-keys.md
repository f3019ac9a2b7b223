# `ingest` read records without keys in any order

**Found by** reading its check of keys, by a model.

**How it showed.** In a test, one object's records lay in two partitions and had no keys. `ingest` began to read them side by side, which can lose fence events.

**Cause.** `KeyPlaces` passed every record without a key.

**Fix.** Such a record must lie where its id would as a key. Otherwise `ingest` stops, and says that it has no key.

**Rejected.** Copying them to the bad topic would leave results fresh and empty for a producer that sets no keys.

**What is left.** `--partitions` ends the check of keys, and so this one. It is the operator's word that each object's records go to one partition.

**Cost.** The check parses the values of those records. A topic of several partitions without keys needs keys, or that word.

**Test.** `SettlingTest.aNewGroupSeesThatAnObjectsRecordsWithoutKeysAreInSeveralPartitions`.
