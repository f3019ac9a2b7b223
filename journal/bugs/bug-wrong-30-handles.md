# Only a hash kept an outdated handle from moving another object

**Found by** a model's reading of the assumptions: known 72. It was never seen. A test shows it by forging the check, as if two ids had one print.

**Cause.** A gateway hears of another's `forget` only with its next outcome. Until then it may send the handle of a slot that has passed to another id, and only a 64-bit hash told them apart.

**Fix.** From level 6 on, a batch says since when all its handles have been confirmed. A shard refuses its entry if it has forgotten any id that reported since then. The table knew that time already, so no page needs a counter.

Its eight bytes changed the simulation's timing, and seed 20 then met [another bug](bug-stale-for-writes-dropped-unsent.md), which had to be fixed first.

**Cost.** Eight bytes in a batch. Just after a `forget`, a batch with a handle that is over a minute old may have one shard's writes refused, though that id was not forgotten. A `forget` outdates such handles in all shards.

**What is left.** Two cases still rest on the secret hash, each with a chance of about 2^-64.
A gateway finds a handle by a hash of the id, so two ids that collide there and in the print share one. And a deleted space frees slots without that time, so a late report into it is caught by the print alone.
Any name that is shorter than the ids must be shared by some of them. So only full ids in every gateway's memory, or in every batch, would end this, and that was not built. Every checksum on the way is far weaker.

Tags that 0.5.0 got wrong stay wrong. Its folder is the same as if the fleet had sent those tags last.

**Test.** `CollidingIdsTest` was expected to fail until then.

## The slots of a deleted space

**Found by** the independent reading of 0.7.0's known issues, run by a model.

**Fix.** From level 7 a table notes when the last object that it has cleared away was removed, and treats that time like the one for forgotten ids. Gateways hear it with their outcomes.
To add those ids to the horizon would have needed no new field, but a large space would push the other spaces' names out of it.

**Cost.** As for a `forget`, a minute after a space is deleted. Only the first of the two cases above is left.

**Test.** `HandlesTest.noHandleFromBeforeASpaceWasDeletedPassesWhateverItsCheck` forges the check. The report moves the slot's next object at level 6, and is refused at level 7.
