# A restore took another cluster's snapshot time for its own

**Found by** the author of the clock gap, and confirmed by the independent test of data and clocks, run by a model. A backup
and a new cluster are the obvious way out of a start under clocks that were a day ahead. But every restored car and claim
then lived for a day. In the other direction, the cars and the keys of claims had all expired.

**Cause.** A backup's times are in its cluster's snapshot time. Only the expiries of marks were moved, and only by the gap of
the cluster that took them.

**Fix.** An export names its gap. `BackupTimes` works out when, in this cluster's time, the backup was taken, and moves all its
times alike. It goes by the backup's snapshot, unless that lies in the future. Then it goes by the old cluster's clocks, and
if those were ahead too, the backup counts as taken just now.

Always going by the old clocks was not built. If they had jumped back by mistake, a restore would lose live claims.

**Cost.** A few bytes in each restored row. A backup that is older than its gap looks younger by that gap, since nothing
shows whether its snapshots or its clocks were right.

**Test.** `DowntimeTest.aRestoreCountsOnlyTheTimeSinceItsBackup`.
