# A restore silently brought back a deleted space

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A space was deleted between two backups. It was back after both were restored, in either order, with exit code 0. The cluster's own older backup also put the former tenant's drivers into the next space of that name.
Apart from that, a later backup could not be restored into a space whose `maxIds` had no room for the ids of both.

**Cause.** Backups hold no deletions of spaces, and `restore` went by name. It lifted limits only if the file's were newer.

**Fix.** `EndedSpaces` compares the file with the backups that each space has taken in. A space that its own cluster has made again since is left out. One that only the older of two backups has is there in either order. Both are named, with exit code 1.
To leave that one out was tried and undone, since restoring an older backup is how a mistaken deletion is mended. An unchanged `maxIds` is lifted while the restore runs.

**Cost.** A restore that involves spaces first reads the whole cluster. One that was interrupted while it made its own cluster's space again must be finished with `--space`. Below level 6 nothing is named.

**Test.** `RestoredSpacesTest`.

**The independent try** found that a repeated restore lifted `maxIds` under a live fleet, and that a failed one left it lifted. That part is undone.
It also found that only the backup's own cluster tells a space from the next of its name. See [loss-7](bug-loss-7-backups-that-do-not-restore.md) and [wrong-34](bug-wrong-34-restore-into-the-next-space.md).
