# A restart beside an absent machine stopped the cluster

**How found.** Five real nodes ran on the machines `aabbc`, and a was lost. Twenty seconds later one node of b got SIGTERM and was started again.
Nothing served from then on. Neither `drain` nor a node under a new name helped, only an empty node under one of a's names. 0.5.0 went on.

**Cause.** An absent place now keeps its seats. A restarted voter must hear from all three voters, or four of five, since its disk may have been
rolled back. With a's two seats absent it never could. The same holds for `aaabc` without c, and for five nodes in three zones.

**Fix.** A stopping voter leaves Raft, and stores receipts from enough voters to make a majority with itself. At its next start they confirm that they have answered
no other life of it. Its folder is then its newest, and that majority is enough.

| Option, dropped by argument | Why not |
|---|---|
| Give up the absent seats before a restart | Losing the larger of the two other places would then be fatal again. |
| Trust a mark of a clean stop in the folder | That is just the state in which folders are copied. With the receipts ignored, `CleanStopTest` shows two leaders in one term. |
| Let the others remember the voter's last log | A late copy of that message could vouch for an old folder. |

**Checks.** `CleanStopTest` fails without the fix. `SafetyTest` has a new case with clean stops and rollbacks to them, which passed 6,000 seeds.
Its first version hung in 7 of 1,500, because it never ended a process that got no receipts. A real one ends after a second.
On real processes, every node of `aabbc` without a, and of `aaabc` without c, was restarted in turn. Writes paused for 4 to 9 s at a voter's restart, against up to 6 s in 0.5.0 on `aabbc`.

**Cost.** A stop takes one more round trip and sync, or a second if most voters are gone. The path of a write has no new work.

**Left.** After a crash there are no receipts, and the folder looks like one that was rolled back after commits with the absent voters.
The cluster then waits, where 0.5.0 went on. It served again once an empty node ran under one absent name.
