# A backup passed its check, but could not be restored

**Found by** the independent tests of the operator's tools and of spaces, run by a model, on real processes.

| Every restore stopped | Cause | Fix | Test |
|---|---|---|---|
| At a car inside 18,000 fences | Its visits made one write of over 1 MiB. | `Restores` splits them. From level 6, the table makes no `enter` until the last has come. | `RestoredBackupsTest` |
| At one hand-made object | The ledger took a field with a version from an object without a `seq`, and exported what it calls invalid. | That write is invalid. Exports and the command mend such objects. | `RestoresTest` |
| In a space with a low rate | 50,000 writes were sent at once, and each got 30 s. | The command keeps to what the rate leaves, and sets limits only after all spaces. | `BackupsTest` |

An invalid object or fence is named, and stops no other. `--check` runs the rules of writes on objects and keys. All this is in the command, so it holds for the backups of 0.6.0.

**Cost.** The command checks each object once more. A restore takes at least half of a space's rate, so a fleet that needs more sees refusals meanwhile.

## What broke this fix

**Found by** the independent test of the fixes for backups, run by a model, on real processes. An older backup's `maxIds` stopped every restore of a newer one, because limits came last even when they rose.

**Fix.** Restored limits that the file will replace are lifted first. They keep their time, so a repeat still replaces them. `RestoresTest` shows it.

**Cost.** Such a space has no limits until the restore has run to its end.

## An unchanged `maxIds`, and restores that fail

**Found by** the independent test of the operator's tools, run by a model. A later backup's restore stopped if the ids of both passed the limit. By reading, a restore that failed left its spaces without limits.

**Cause.** The ids that the later backup ends count until they are forgotten, a minute later at best. So to end them first frees nothing. To lift the limit [was undone](bug-loss-6-deleted-spaces-return.md).

**Fix.** A `maxIds` that came from a backup does not hold up restores by a caller who may set limits. It still binds the fleet and a space's own admin.
So nothing is lifted any more: the file's limits come before its data, and only a lower rate comes last.

**Cost.** The space can be over its limit afterwards, and then takes no new id until `forget`. After a failure, it lacks the file's rate until the repeat. Below level 6 all limits still come last.

**Tests.** `RestoredLimitsTest` and `FullSpaceTest`.
