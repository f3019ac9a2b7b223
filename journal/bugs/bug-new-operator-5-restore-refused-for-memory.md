# A healthy cluster's backup could not be restored into an empty one of the same size

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Seven nodes at 66% of their budget were backed up. The restore was refused for memory after a third of the cars, each time.

**Cause.** A backup has one shard after another, and a table may outgrow the mean by only a 64th of a node's free memory.

**Fix.** `restore` reads the file in slices of 64 objects that take the shards in turn. So it serves existing files too.
It reads the file once more, and no longer in order.

**Test.** `BackupsTest.aRestoreFillsAllShardsEvenly`.
