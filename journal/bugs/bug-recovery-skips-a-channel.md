# A recovery skipped a fence's change of channel without events

**Found by** reading, by a model.

**How it showed.** A table from before the catalog's floor gave the old channel no `leave`, and the new one no `enter`. Visits of a deleted fence ended silently too.

**Cause.** The editions with the old channel were no longer kept.

**A fix that fell short.** Each edition carried its fence's last change of channel. After two skipped changes the first channel still got no `leave`, nor did that of a fence whose deletion had lost its name. No catalog of bounded size can know what a table of any age has seen.

**Fix.** From level 6 on, a table's image has the names and channels of the fences that its objects are in (`VisitedFences`). A recovery starts from images, so it can end every visit on its channel.
A table keeps them in memory only while no catalog covers it, or a leap awaits judging. To keep them there always would have tripled a visit's memory where most fences have one visitor in a shard.

**Cost.** An image takes a name, a channel and one look-up for each visited fence.

**Survivors that never migrated.** An image from below level 6 has only the fences' numbers, so its leaves cannot be made. Their readers get a 410 instead, in every channel.
A survivor says which of its copies have such visits, and the plan then never says `nothing` of those shards. That sets [the mark](bug-loss-26-readers-skip-lost-shards.md).
Deciding it as each survivor rewrites its folder would have been shorter, but a survivor on 0.7.0 would have decided otherwise, and the plan would not have shown it.

**Tests.** `BoundedStepsTest.aRecoveredTableTellsOfTheChannelsAndDeletionsThatItHasSkipped` and `aRecoveredTableEndsItsVisitsThoughTheCatalogHasForgottenTheirChannels` failed without the fix. So did `MigrationTest.survivorsThatNeverMigratedTellReadersToo` without its own.

## A recovery in the sweep of a deleted space

**Found by** the independent test of the fixes for restores, run by a model, on real processes.

1,632 fences of a deleted space kept their memory. The deletion had planned a range of steps for the sweep, and the recovery skipped those.
Now every step sweeps while any such fence is left, and a table meets whatever editions a step has made. `DeletedFencesTest.aSpacesFencesAreDeletedInBoundedSteps` has the case.
