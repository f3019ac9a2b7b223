# After `forget`, the backlog of an expired fleet was turned away

**Found by** the independent test of data and clocks, run by a model, which followed the documented way out of a full memory.
`ingest` stops, the fleet expires, and the operator runs `forget` and starts `ingest` again.

**Cause.** The horizon doubted every report from before the id went away. For an expired object that is a whole time to live
after its last report. So with an hour to live, an hour of reports that the cluster had never seen was `invalid`, and their
tags were not set. 0.5.0 applied them.

**Fix.** An outdated report was taken before the id's last report or removal applied. Each run of forgotten ids now keeps that
time too, and reports are judged by it. Backups are judged as before, since a mark may have been dropped in between.

**Cost.** Eight bytes for 4,096 ids. The first 30 s of such a backlog are still doubted, since a device's clock may be ahead.
The time is that of the run's latest id, so more is doubted where other forgotten ids went on reporting.

**Test.** `HorizonTest.theBacklogOfAnObjectThatExpiredMeanwhileApplies`.
