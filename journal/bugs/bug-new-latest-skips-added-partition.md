# With `auto.offset.reset=latest`, `ingest` skips an added partition's first records

**Found by** an independent test of the fixes to `ingest`, run by a model, as a lead.

**How it showed.** Records that reached a new partition before `ingest` had found it were skipped for good, with a warning. So were
all those of a mirror's partition for which no offset had been copied.

**Cause.** A partition without an offset started where a new group does.

**Fix.** Each commit says how many partitions the topic had when the group began with it, or 0 for a topic that was made again. Any later
partition is read from offset 0. "The group has some offset" would not do: two processes that start together would then read history.

A mirror has another id, so it is read from its start, whatever offsets were copied. That loses nothing, and stays.

**Cost.** Some more bytes in each commit. A partition that was added before this version's first commit is not known for one.

**Tests.** `IngestFaultsIT.readsAnAddedPartitionWholeThoughANewGroupStartsAtTheEnd` and `readsAMirrorWholeAlsoWhereNoOffsetWasCopied`.
