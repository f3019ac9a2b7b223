# A node that had missed changes of fences never caught up

**Found by** an independent test of the promises, run by a model, on real processes.

**How it showed.** One node of three was away for 15 s while 3,000 fences were put and moved. It returned with its disk and was ready, but all 64 shards stayed at two copies. A second crash then stopped all writes.

**Cause.** The others had forgotten the editions that its tables would meet next, so it needed their images and their whole catalog. A node takes such a catalog only if no replay of its own log needs the older editions.
Its stranded copies were unsaved, so they did. Checkpoints follow the growth of the log, which under a light load takes many minutes, and without writes hardly ends. Each image was fetched, found uncovered, and thrown away.

**Fix.** An uncovered image has all stranded copies saved at once, one after another. The rule that guards the replay is unchanged.

**Cost.** Such a node writes its old tables once before it replaces them. Other restarts do no more than before.

**Test.** `MissedFencesTest` failed before the fix, with and without a power cut on the way.
