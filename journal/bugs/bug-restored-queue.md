# A restore into another space reordered a fence's members

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** Members who had entered in one snapshot came back in another order. A new cluster numbers its spaces anew, so a plain restore could do that too.

**Cause.** Such members are listed by shard, as their events are, and an id's shard depends on its space's number.

**Fix.** A backup names each visit's first shard. From level 6, a visit that is restored into another keeps that in spare bits of its ordinal. To sort by id would have been simpler, but members and events would then disagree.

**Cost.** Two bytes for each visit in a backup. Beyond a million events of one shard in one snapshot, moved visits still tie.

**Backups of 0.6.0** lack the shard. To name every fence with a tie would have made most restores exit with 1, since all who are inside a new fence enter together.
The shard follows from the id and the space's number, and `FirstShards` finds the one number up to 4,096 under which each record of the file is of one shard, and the shards rise. With under about ten ids several numbers fit, and the fences with ties are named.

**Tests.** `RestoredQueueTest`, and `OldBackupsTest` for old backups.
