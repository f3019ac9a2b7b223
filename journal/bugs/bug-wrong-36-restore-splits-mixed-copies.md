# A restore made the copies of two releases differ

**Found by** the independent test of the operator's tools, run by a model, in a random history of a cluster with both releases.

**How it showed.** An object had expired inside a fence with a filter, and a backup brought a newer report with a visit to another fence. Release 0.6.0 gave its enter the reason `filter`, and the new build `moved`. One node then discarded its copies. With another node stopped, all writes were refused.

**Cause.** The fix of wrong-25 took a line out of `Judge.restore` that seemed to serve only the timers. It also decided that reason.

**Fix.** The line is back for steps below level 6. It cost nothing.

**The kind.** Release 0.6.0 recorded 298 further random logs, and the faulty build replayed them all alike: their backups rarely have such visits. So 200 more were recorded with random visits added to the restored objects. Eight of those differed without the fix, and none with it.

**Test.** `ReleasedLogsTest` replays one of the eight, `format-5-restored-visits.gz`.
