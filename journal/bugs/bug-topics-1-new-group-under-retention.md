# topics-1: a new group cannot start on a large topic under retention

**Found by** an independent test of the fixes to `ingest`, run by a model. The fix of apps-2 caused it.

**How it showed.** On 24 million records in four partitions, with retention checked every 15 s, `ingest` exited in three starts of three
with "Kafka has deleted the records ... unread", and had done none. Resetting the offsets, as the message says, led to the same.

**Cause.** A new group reads ahead to the ends before it sends a record. Its offset stayed in the oldest segment meanwhile, and retention took that.

**Fix.** A group that waits at the oldest record has yet to start, so `Partitions` moves it to the new oldest one, with a warning. The scouts
go on where they are. The commits say `at-oldest`, so that this outlasts a handover or a restart. It is still a gap once a record of the partition is done,
if the records came after the group began, or if the offset was not the oldest.

**Cost.** The backlog starts later by the time of the reading ahead. A group that has done records still stops if retention reaches it while it
reads ahead: after a restart, after partitions are added, or when all its first records had tags, which lets them out before the scan for tags.
As before apps-2, it also stops if retention runs just after its first records. One run of the case stopped after one segment, about a second
after its scan should have ended, which fits that.

**Tests.** `GrowthTest.aNewOrResetGroupFollowsTheOldestRecordUntilItHasDoneOne`, and the two after it for what stays a gap.
