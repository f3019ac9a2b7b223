# After `recover`, a restore kept outdated marks

**Found by** [the independent check of recovery](../570-new-features-together.md): up to a tenth of its objects had old marks, or old fields of marks.

**Cause.** A restore took the cluster's own marks and drops to be newer than any backup. A shard that has lost writes is older than a backup from the lost time.

| Option | Against it |
|---|---|
| Each mark keeps the snapshot that set it | Every marked object gets a set of labels of its own, in every cluster. And a time says nothing about another cluster's backup, which would then end marks that it never knew. |
| The backup always wins after a recovery | It would undo the claims and releases between the recovery and the restore. |
| **A table keeps the spans that it has lost, and a change gets the time of the last recovery** | Built. The others were only reasoned through. |

**Fix.** `Losses` has each span with the ids that the cluster had, and a backup now names its cluster. A backup from within a span replaces every mark, drop and field that has not changed since.
What it puts back gets the backup's time, so several backups give the same result in any order. A claim that has survived keeps the time that the outage gave it.

**Cost.** A cluster that was never recovered stores nothing more. In one that was, a set of labels repeats the names that have changed since, and is still shared.

**Tests.** `LossesTest` compares 300 random histories with a table that lost nothing. `RecoverTest` and `RecoverIT` each lose a release on whole nodes.
