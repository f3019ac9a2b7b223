# A rolled-back file passed the rereading

**Found by** the independent test of queries, run by a model, on real processes.

**How it showed.** One checkpoint went back to its earlier content on three running nodes in turn, under a clean `status`. After a restart no node had that shard.

**Cause.** The rereader asked only whether a file was whole. An older checkpoint is, and so is an earlier segment in a reused file, or an older and longer catalog.

**Fix.** A checkpoint must have at least the step that its copy has saved, each record of a segment that segment's number, and the catalog its last saved step. A file of events was already held against its last snapshot.
The empty file that names the floor of the events must exist. [The other folders](bug-loss-22-voters-log-never-reread.md) are compared byte by byte.

**Cost.** The rereader parses the log's records, at 2.5 MB a second at most.

**Test.** `DamagedFilesTest.nothingIsLostIfOneDiskAfterAnotherIsRolledBackWhileItsNodeRuns` failed before. It also fails if the ledger gets a kind of file that it does not cover.
