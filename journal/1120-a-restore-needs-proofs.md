# A restore needs proofs

**Problem.** Marks have no order of their own, and a forgotten id starts again with any `seq`. `MarkJoin` kept the cluster's side by default, and had a list of cases in which it said so.
Three releases each added cases, and each independent test found another: loss-51 and wrong-52 this time. A random history of moves then showed two more. An object that had been removed and forgotten elsewhere stayed at home, and so did the tags of a reused id.

| Option | Verdict |
|---|---|
| Restore only into the backup's own cluster, or one that shares no history with it | Safe, but it withdraws successive restores and moving back. |
| Two more cases | That is what had failed three times. |
| Name every difference if the backup stems from here | It misses loss-51 in a standby cluster, whose backups never stem from it. And a plain move back would name every driver who has had a ride. |
| A time on each mark | It would decide nearly all, but gives each object a set of labels of its own, so a fleet might not fit its cluster. |
| **Turn the default round** | Chosen. |

**The rule** (`Differences`). After the join, the object is compared with the backup's. Each difference needs a proof that the backup's cluster never knew of it, or that it was written here after the backup. Without one the object is named.
So a case that nobody has thought of now costs the operator a look, and no data. The old verdict stays only for rows below level 8.

**The proofs** (`Kinship`) need times. A table keeps two for each space: those of its first and last mark or late write (`OwnWrites`).

- If the first came after the backup, all its marks are newer. That is the fleet that already works in a new cluster.
- If the last came before a backup of this space from which the file descends, the file has seen them all. They then count as that backup's data, and the existing rule for a later backup replaces them. So a move back to an idle cluster is exact, which it never was.

The second proof compares times of one cluster. The first compares two clusters' clocks, as the order of fences already did. It errs only if they differ by more than the time from a mark here to a backup there.

**A repeat** must name the same objects, but not what the fleet has written since. An object therefore keeps one flag, that its last restore named it.

**What the test found.** `MovingFleetTest` moves a fleet back and forth, and restores any backup into either cluster. Beyond the reported bugs it showed these, all fixed:

| How it showed | Cause |
|---|---|
| A returning backup neither ended nor dated visits | Only a later backup of restored data counted for them. |
| An object that a later backup lacked stayed unnamed | It had once been written here, so the last pass left it alone. |
| An idle cluster named objects after it had taken its own old backup | A revived tombstone counted as a write. |

Of 400 histories without stray writes in the idle cluster, none leaves an id to the operator. With them, about 40% of the ids are named and do differ, since that test has one table for the whole fleet.

**Tried and undone.** To name a claim whose expiry is later here than in a returning backup. A renewal never shortens, so the later expiry is right whichever came last, and `RestoredExpiriesTest` says so.

**Cost.** One mark in a shard after the move out takes the second proof from that shard, whose changed objects are then named. A release between two backups of another cluster is named too, since its holder may have claimed again there. A move back reads its target once more.
Each mark updates an entry in a small map. A table's image has about 25 more bytes for each space that has marks.
On one table of a busy machine, a mark took 7.0 to 7.7 µs against 6.1 to 7.4 before. To restore a new id took 30 to 31 µs against 26 to 32, and 26 once such ids skipped the comparison. Those differences are within the noise.
