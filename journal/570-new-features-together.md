# Spaces, fields, batches and recovery together

Each of these was built and tested by itself. This check ran them together on real processes over HTTP, and compared what the callers got with a model that shares no code with the server.
The machine was busy, so nothing here is a timed figure.

## What was promised

1. A space sees and changes nothing of another. A deleted space is empty when it is made again. Its limits hold.
2. Every answer is exact at its snapshot, with ranges, late reports, late removals and the fields of marks. So is every event of a fence.
3. A batch has one snapshot, and sees all writes that were acknowledged before it.
4. `recover` leaves each object in a state that it once had. Two calls make one cluster, the old majority stops, and a restore fills the gaps.
5. No report overtakes an earlier one of its request that was refused.
6. Folders and backups of 0.5.0 open whole.

## Runs

| Run | Size | Result |
|---|---|---|
| Five nodes with TLS and tokens. Three spaces share 120 ids, and a fourth is deleted and made again about 100 times. 11 kills, pauses and emptied folders. Then one node falls behind, three are paused, two calls of `recover` run at once, the three wake, a backup is restored, and the load goes on. | 108,000 writes, 13,700 answers in batches of all kinds of query, 73,800 standing results, 30,300 events | Nothing wrong. After the restore, all places and tags were right, but 9 of 329 objects had outdated marks or fields of marks. |
| The same on two starved cores, with one kill | 5,500 writes | Nothing wrong. One object had outdated marks or fields of marks. |
| The same with a new seed and five faults, after the fixes below | 50,000 writes, 40,000 answers, 19,800 events | Nothing wrong, and 36 of 332 objects with outdated marks or their fields. Two answers could not be judged, since a late write had lost its first reply. |
| Tracks of up to 3,000 reports in one request pass a fence, while another space fills the memory and is deleted, eight times | 7.5 million reports, 170,000 refusals for memory, 506,000 events | No report overtook another, and no event was missing. |
| The same while `maxIds` and `writesPerSecond` change 150 times | 852,000 reports, 113 requests that were partly refused | The same |
| Three killed nodes of 0.5.0 start on this release. Its backup goes into a new cluster, and into a space of the upgraded one. | 5,408 ids | The folders were equal, and retries got their first outcomes. The new cluster took all ids. The space got them only after the fix below. |
| Eleven calls with the tokens of two other spaces, at two nodes | | No name leaked. |
| Two of three nodes are recovered after all were killed in the middle of a rolling upgrade, one on each release. The newer then goes back. | | Nothing was lost, and the level stayed. |

The first model was wrong in one point. A removal that comes late also ends the marks that were set before the newer report. That is meant, but the API's page did not say so, and now does.

## Finds

- [A recovery deleted the older copies at once.](bugs/bug-recovery-deleted-older-copies.md) This replaces the last paragraph of [551](551-recovering-a-lost-majority.md).
- [A backup of one space was restored over `default`.](bugs/bug-space-restored-over-default.md)
- [An old backup could not be restored into a space.](bugs/bug-old-backup-into-a-space.md)
- [`upgrade` within a space said that there was nothing to do.](bugs/bug-upgrade-within-a-space.md)
- After a recovery, a shard can be older than the backup. A restore then keeps the shard's marks and their fields, also those that had been dropped or changed by the time of the backup.
  Neither has the time at which it was set, so the restore cannot tell them from ones that were set after the recovery. This is open: the fix is to store that time.

Not run: the three client libraries, gRPC other than through the commands, forwarders and `ingest` after a recovery, and a recovery of a large fleet.
