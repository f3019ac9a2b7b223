# wrong-34: a restore put a deleted space's data into the next of its name

**Found by** the independent try of the [fix for deleted spaces](bug-loss-6-deleted-spaces-return.md), run by a model.

**How it showed.** A space was deleted and made again, between two backups or after a restore. In any cluster but the backup's own, it got both tenants' drivers, with exit code 0. A file of one space did that in its own cluster too, and so did any after a `recover` that had brought the deleted space back.

**Cause.** `EndedSpaces` compared only the times of one cluster, and nothing recorded that a name had been used before.

**Fix.** The catalog notes `madeAgain`. `Descent` compares what both spaces are and have taken in. If either continues the other, the restore goes on.
So it does into a cluster's first space of that name, with no data from other spaces, since operators make those for the fleet before they restore. Any other is left out and named, until `--space` names it.

A common ancestor does not count, since two tenants may begin with the same backup. To refuse every space that has objects would have broken restores under a reporting fleet.

**Cost.** To merge two clusters' spaces of one name now takes `--space`. So does a repeat after a restore that made a space again and wrote no object. A file of one space first reads that space.

**Left open.** Level 5 can record neither fact. To refuse the own cluster's newer spaces there was tried and undone, since an independent try found that an interrupted restore could then not be repeated. Backups of 0.6.0 do not say when their space was made: two of them are still merged, and what only the older has is named.

**Test.** `RestoredSpacesTest`.

## What was left open

**Fix.** `Spaces.listed` calls every space made again that followed a deleted one, if the history of calls has a gap, as from before level 6. That changes nothing stored. It covers a space that was deleted before the upgrade and made again after it, which the time of the upgrade would not.
Two backups of 0.6.0 of one name are merged only with `--merge` ([journal 725](../725-backups-that-do-not-tell-their-past.md)).

**Cost.** In such a cluster, a space that was made for another cluster's backup needs `--space`, once any earlier space has been deleted.

**Tests.** `RemadeSpacesTest` and `OldBackupsTest.oldBackupsOfTwoSpacesOfOneNameAreNotMerged`.
