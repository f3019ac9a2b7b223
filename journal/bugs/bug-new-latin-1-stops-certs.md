# A comment in Latin-1 stops `certs`, a node and `ingest`

**Found by** the independent try of the fixes to files, run by a model, as a lead for `certs`. The others have the same mistake.

**How it showed.** `certs` stopped half-way with "Input length = 1" at a node's `tokens` file. A node could not read that file either,
and `ingest` could not read such a `--kafka-config`.

**Cause.** Those files were read as strict UTF-8.

**Fix.** Tokens are ASCII, so a comment may be in any encoding. `certs` names a `.token` file that is not ASCII, before it makes any
node's files. Kafka's properties are read as Latin-1 if they are not UTF-8.

**Cost.** None.

**Tests.** Two cases of `CertsCommandTest`, `AccessTest.aCommentAmongTheTokensMayBeInLatin1`, and the properties of
`IngestFaultsIT.readsAnAddedPartitionWholeThoughANewGroupStartsAtTheEnd`.
