# A mark during a restore recorded a visit that never took place

**Found by** reading the fix of [wrong-51](bug-wrong-51-later-backup-invents-visits.md), by a model. On real processes, 200 of 200 cars that were marked during a restore entered a fence that they had never been in.

**Cause.** A backup's fence leaves an older object alone when it meets it, but nothing remembered that. A mark, or its expiry, had the object judged against all fences, at the place that the restore was about to replace.

**Fix.** From level 8 on, a change that leaves the report alone passes over each fence that its object still awaits. It awaits a backup's fence until it reports, until the restore writes it, or until the last pass comes to it.
The object's record and provenance already tell the first two. For the third, each table notes when the last pass came to each part of a space (`RestoreEnds`).
One thing does not wait: a member that fails the filter by this very change leaves, since that holds at any place. So a claimed car leaves a queue at once.

**Rejected.** The space's ancestors nearly tell whether a restore has ended, but not for its own backups, nor for a file with invalid entries. One time for the whole table would free its later parts before their ended objects have gone.
To wait for the last pass even after the restore has written the object would shuffle a queue whose cars are released meanwhile.

**Cost.** An image has about 15 bytes more for each restored space and part. If a restore is interrupted and never repeated, an object that it did not reach enters its fences only with its next report, and no longer with a mark.

**Tests.** `RestoredBackupsTest.aMarkDuringARestoreInventsNoVisit`, which was expected to fail, the two that follow it, and `MovingFleetTest` with marks during restores.
