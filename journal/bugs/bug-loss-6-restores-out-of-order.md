# A restore removed live drivers, and revived what had ended

**Found by** the independent test of the operator's tools, run by a model, on real processes.

**How it showed.** All with exit 0: drivers whose ids had been forgotten and reused vanished or jumped back. One ride's release kept another's claim out. In a restored cluster, an older backup revived bans, claims, fences and limits. A restored removal kept its marks, and a visit ended twice.

**Cause.** A backup held only what existed. Restores were ordered by versions alone, though marks have no order of their own, and a forgotten id starts again. The horizon was asked only about ids without a place.

**Fix.** Exports carry ended marks and fields, last removals, ties, deleted fences and the time of limits. From level 6 on:

- Tags, fields and removals go through the `Join` of late writes.
- An object notes the backups that it came from, and a space those that it has taken in whole. `Standing` then tells whether a file is later, known or unrelated. A later one replaces what earlier ones brought, and a last pass ends the ids that it lacks. What the cluster has written itself stays.
- A release of a claim that the cluster has not granted notes its holder.
- What cannot be ordered is named: a reused id, another's overlapping claim, and marks or limits that two clusters have set.
- A visit that comes back where its object was known begins with `enter`.

The suspicion about old fences was right, by `Catalog.lapse`. A backup over 30 days old now adds fences unasked only to another space that is empty.

**Rejected.** A time for each change would give every marked object its own set of labels, so a fleet might not fit the cluster that it came from. The horizon's filters cannot be exported, since an id's shard depends on its space's number.
Noting a rewind in the horizon at the present time kept later backups out.

**Cost.** Some 40 bytes more for each restored object in a backup, and in each set of labels. A restore ends with a pass over the space's slots.

**What is left.** Backups of 0.6.0 do not name their ancestors, nor does a restore below level 6 note any. Those of one cluster are still ordered by their snapshots. Between unrelated clusters, the higher version of a report wins, unless a fix time shows a reused id.

**Tests.** `RandomBackupsTest` restores 300 seeded histories with `forget` in any order, and through further backups. It and `RestoredBackupsTest` fail with the rules of level 5. `RestoresTest` has fences and limits on real nodes.

## What broke this fix

**Found by** the independent test of the fixes for backups, run by a model, on real processes. Each restore but the fifth exited with 0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A backup's deleted fence deleted one that the new cluster had got later. | Versions of unrelated spaces were compared. | A restore deletes no live fence. It names it. | `RestoresTest` |
| The backup by 0.6.0 of a remade space ended all that the former space's backup had brought. | It lacks `made`, so it covered both spaces. | Unless it is of `default`, it stands only for itself. | `RestoresTest` |
| After `recover`, a driver whose id was reused in the lost time stayed out. | Only another space's backup could lower a version. | So can a later report from the lost time. | `BackupsAfterRecoveryTest` |
| After `recover`, two backups left a lifted ban in a new space. | Every space counted as their own. | `made` must match. | `BackupsAfterRecoveryTest` |
| A backup from before `recover` revived an id that a later one lacked. | Exports do not name the former cluster as an ancestor. | See below. | The same |
| A ban that was restored before `upgrade` outlasted a later backup. | Below level 6 no source is noted. | See below. | The same |

**Cost.** A fence does not note its backup. So one that an older backup brought, or whose deletion `recover` lost, is now named and must be deleted by hand. `RestoresTest` expected the deletion, and now expects the name.
Backups by 0.6.0 of a space other than `default` are merged, so a later one ends nothing by lacking it.

## The remaining cases

The last two costs were no fix: a fence had to be deleted by hand, and merged backups revived things silently. Both are gone from level 6 on.

| How it showed | Fix |
|---|---|
| A file's fence replaced a later one, or its deletion ended one that was put during the restore. | The command decided from a list. Now each put and delete carries its backup, an edition notes it, and `RestoredFence` decides where the row commits. |
| An older backup revived a fence whose deletion the later one no longer had. | The command asks a table how the space stands to the file. A later backup ends the fences that it lacks, and an earlier one's are named. |
| Backups from before and after `recover` were unrelated. | An export names the former ids, and up to when every shard has their writes. |
| Those from the lost time, and 0.6.0's of other spaces, revived ids and marks unnamed. | A `BackupId` has a span of doubt. What only the earlier backup has is left as it is, and named, in either order. |
| An unrelated backup removed or rewound a reused id without `fixTime`. In the other order it left the later object out. | If the later of two reports has the lower version, the object is left alone and named. |
| Marks that were restored before `upgrade` outlasted a later backup. | A table notes whether it had ids before level 6. There, a mark that is no newer than the file's report and differs from the file is named. |

**What cannot be decided.** A reused id and a report that was delivered late, without `fixTime`, are the same rows. A space that was made again and one whose ids were all forgotten give the same backup under 0.6.0. So these are named, and not ordered.

**What cannot even be named.** Below level 6 a table must come out byte for byte as under 0.6.0, where a restored id or fence equals a written one. A later backup that lacks it cannot tell it from the cluster's own.
And 0.6.0 wrote no former id into a backup, so its files from before and after a recovery equal those of two fleets. `BackupsAfterRecoveryTest` has both cases, expected to fail.

**Cost.** A restore sends one more row for each live fence that the file lacks, and exports the space once if it must name lacking objects. A fleet that replays old reports without `fixTime` into a new cluster gets them named, until it has caught up.

**Tests.** `RestoredBackupsTest`, `BackupsAfterRecoveryTest` and `RestoresTest`. Four of their cases were expected to fail until then, and `deletedFencesLiftedLimitsAndBansStayEndedInAnyOrder` is as it first was.

## Backups of a lost time, in the recovered cluster

**Found by** the independent test of these fixes, run by a model, on real processes. All such backups counted as the space's own, which has seen all that came after them.

| How it showed | Fix |
|---|---|
| One removed the next driver with an id. | The rule for reused ids holds for them too. |
| The older of two revived a forgotten driver, or a fence. | It counts as known once the newer is in. In the other order, the newer names the present objects that it lacks. |
| The newer one's fences were refused. | They replace those from earlier backups of the same cluster. |
| A ban from a foreign backup became the cluster's own. | It counts as unnoted, so a later foreign backup names it. |

`BackupsAfterRecoveryTest` and `DeletedFencesTest` have the cases.

## A fence that is put during a restore, before `upgrade`

**Found by** reading, by a model.

Below level 6 a fence's row has no condition, so a restored deletion ended a put that came after the command's list. Now the command sends no deletion there.
A space has had all those of its own backups. For any other backup it says that they are left out, and exits with 1, and a repeat after `upgrade` brings them.

**What no fix can do.** A restored put with a higher version still replaces such a fence. Nodes of 0.6.0 must apply the same rows, and for them the highest version wins.
The only put that replaces nothing has version 0, and would let every late put rewind the fence. To send none would leave a recovered cluster without its fences.

**Tests.** `RestoresTest.beforeTheUpgradeNoDeletionEndsAFenceThatIsPutMeanwhile` failed without the fix. Its twin for a put is expected to fail.

**In 0.8.0** no node runs at level 5, so the command's second way to send fences is deleted. It refuses a running cluster below level 6 before it writes anything.
`RestoresTest.noFenceReplacesOneThatIsPutDuringARestore` and `TargetTest` replace both tests.

## Backups and restores of 0.6.0

**Found by** the independent test of these fixes, run by a model. These are the two cases under "What cannot even be named".

**Cause.** An id that was restored below level 6 equals one that was written there, and 0.6.0's backups from around a `recover` equal those of two fleets. So a merge kept or revived what had ended, with exit code 0.

**Fix.** Neither can be ordered, but both can be suspected. An export now tells the time of `UnnotedRestores`, which needs no new level. `Holdings` reads it before a restore, and the command refuses a space that may hold an unordered relative of the file, unless it gets `--merge`.
Where the space may have taken in an unnoted backup, the command names the older ids, the marked ids and the fences that the file lacks. See [journal 725](../725-backups-that-do-not-tell-their-past.md).

**Cost.** Each restore first reads its target. A cluster that had fences but not one id at its upgrade has no such time, so its fences are not named. Nor does a backup of 0.7.0 tell that time, nor an export in which a node of 0.7.0 takes part.

**Tests.** `OldBackupsTest`. It replaces the two cases of `BackupsAfterRecoveryTest` that were expected to fail, which asked a table to end what it cannot tell from its own.
