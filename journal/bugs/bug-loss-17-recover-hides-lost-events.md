# loss-17: `recover` lost fence events that its plan did not mention

**Found by** the independent test of histories, run by a model.

**How it showed.** A node with a new disk had its tables, but was still fetching older events, when the two others were lost. The plan said only "writes after TIME". After `--confirm`, 46,260 much older events were gone too.

**Cause.** `Salvage` reported tables alone. By reading, there were two more gaps: a plan's text held the sum of the shards' snapshots, so one shard's gain could hide another's loss between two calls, and fetched events were not synced before the survivors restarted.

**Fix.** Each survivor reports the ranges of events that it has. `LostEvents` takes all of them together, so an older copy that fills the newest one's gap counts. What is left, and has not expired, shows in the plan. The plan's text holds each shard's snapshot and lost events, and every stage is held against it. Freezing syncs the fetched events.

The loss is a new value of `ShardFate.Loss`, and not only a new field. So no program reads it as `NONE`, and the command of 0.6.0 prints it as `EVERYTHING`. A survivor on 0.6.0 reports no ranges, and counts as having no events.

**Cost.** A plan's text has 40 more digits for each snapshot at which some shard ended. The plan names one time, the latest, for all shards that lack events.

**Damage that nobody had read** was still missing from the plan, as an independent review, run by a model, noted. The ordinary rereading takes hours. Now each survivor reads all its files of events at full speed before any plan is given, and damage becomes a gap that another survivor may fill.
The call asks for that only once it has found something to recover, so a mistaken `recover` loads no healthy cluster. A pass holds for an hour, so the confirmation needs no second one. Tying it to the ledger's last step was rejected, since a cluster that lacks only a shard may go on with its steps.
It costs the time to read the events once. After a minute the call ends, and says how many files are left. A survivor on 0.7.0 checks nothing.

**Tests.** `aRecoveryLosesJustTheEventsThatItsPlanNames` and `aPlanNamesDamageThatNobodyHasReadUnlessAnotherSurvivorMakesUpForIt` in `LastCopiesTest`, and `ConfirmedPlanTest.oneShardsGainHidesNoOthersLoss`.
