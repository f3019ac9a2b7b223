# crash-11, `ingest`: large compressed records fill its heap at every start

**Found by** the independent test of the connectors, run by a model.

**How it showed.** 900 records of 840 KB, compressed with zstd, ended every run with `OutOfMemoryError`.

**Cause.** A poll returned up to 4,000 records, and Kafka bounds only their compressed bytes.

**Fix.** `PollBudget` is the deserializer, and ends a poll after 16 MiB of values or of keys, each with the headers.

Rejected: fewer records in a poll, which slows every topic and still depends on the largest record.

**Cost.** None was measured. Kafka's logger for one fetch is silenced, since it would call each such end an error.

**Test.** `IngestFaultsIT.waitsForTheClusterAndSetsLargeCompressedRecordsAside`.
