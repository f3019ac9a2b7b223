# loss-26: readers skipped the events of shards that `recover` gave up

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** After a plan with `EVERYTHING`, a reader got 506 of 1,000 events, with no 410 and no word in `status`. A forwarder's saved position passed the gap too.

**Cause.** A gap is what a copy lacks before its last event, and an emptied shard had no last event.

**Fix.** If the cluster has ever had a fence, such a shard counts as having made an event just before the recovery. All else follows from [loss-17](bug-loss-17-recover-hides-lost-events.md)'s handling of gaps. No format changes.

**Cost.** Nobody knows which channels lost events. So every reader that starts before the recovery gets the 410, and `status` names the loss, until that time has expired.
If no ledger folder survives, the fences and forwarders are gone too. At level 6, channels then simply begin anew.

**Tests.** `LastCopiesTest.readersForwardersAndTheStatusHearOfAShardThatARecoveryGaveUp`. Four tests of `RecoverTest` had read over such a gap. They now demand the 410 first, and then the same events.

## A shard's last writes

**Found by** an independent try, run by a model. After a plan with only `writes after TIME`, readers and forwarders passed the events of those writes.

**Fix.** Every shard that may have lost writes gets the mark. With that alone, readers waited for any absent keeper, which might have had the events. So the table also notes where the gap began, and one copy's word is enough.

**Cost.** After most recoveries, each forwarder stops once and needs `--from`, and readers without a cursor get the 410 until that time has expired.

**Below level 6.** The mark was tried at level 5 too, and undone: a gateway of 0.6.0 took the gap for expiry, and silently skipped the intact events before it.
Now such survivors found their cluster [at the newest level](../700-migrating-from-level-5.md), so they set it: `MigrationTest.recoverFoundsAtTheNewestLevelAndTellsReadersOfLostWrites`.

**Survivors that never knew a fence** set no mark at first. The independent test of the migration, run by a model, put the first fence while the only survivor was down.
A reader then got none of its 100 events, and no 410. From level 7 the mark is always set, and `status` names it once the cluster has a fence: `RecoverTest.andOfThoseOfAFenceThatNoSurvivorKnew`.
So a cluster that puts its first fence soon after a recovery pays the same 410 as any new channel.

**Test.** `RecoverTest.aReaderHearsOfTheEventsOfLostWrites`. The other tests that read after such a recovery now demand the 410 first.

**The independent try** found that readers in a space made after the recovery got the 410 too. They now pass gaps from before their space: `RecoveredSpacesTest`.
A new channel of an older space still gets it, since its fences may be among the lost writes. `status` exits with 3 for as long.

## Its leads

| Lead | What came of it |
|---|---|
| `drain --disk-lost` of a shard's last keeper exited 0, and the outage went on. | Only `recover` may give up writes, since clients must learn of that by a new id. The command now fails, and says so: `DrainCommandTest.itFailsIfTheClusterStillWaitsForALostDisksWrites`. |
| `recover` overlooks a node that was absent for long. | It is found if it calls any surviving seed or voter. Otherwise, by reading, it was not. The survey now also asks the absent nodes that the log names: `SurveyTest`. One that nobody remembers, and that knows no survivor, cannot be found. |
| A restore shuffles members who entered in one snapshot. | They arrived at the same moment, and are listed by shard. An id's shard depends on its space's number, so a restore into another space breaks such ties otherwise. [That is fixed](bug-restored-queue.md). |
