# `restore` revived marks that had ended, and `--add-marks` misreported

**Found by** the independent test of the operator's tools, run by a model.

| How it showed | Cause | Fix, in format 4 |
|---|---|---|
| A mark that was added again with a short time to live, and lapsed, came back with its old expiry. | Only a drop left a trace. | So does every add with a time to live. That also covers a new cluster, which never had the old mark. |
| A claim came back that its holder had released while another held the name. | Only names that the release could take were noted. | All its names are. |
| `--add-marks` lost holders, added nothing if one name was another's, and stopped at an object with too many marks. | It sent one plain mark, and did not look at the outcome. | It sends the restore again with `insist`. It names the objects that have no room, after it has restored all else. |

A mark that `--add-marks` has added is noted too, so a second run does not bring it back.

A time with each name was considered, to restore marks that were dropped before the backup. That helps only with another
cluster's backup, where an earlier drop here says nothing of the mark's age there. So it could revive a dropped mark.

**Cost.** An object keeps the names of its marks that had a time to live, up to 64, as it did for dropped ones. An absent
id with such a mark is kept for 30 days after that expires, or until `forget`. Marks that lapsed under 0.4.0 left no trace.

**Tests.** `MarksTest.aRestoreBringsBackNoMarkThatLapsedAfterTheBackup`, `aReleaseThatMetAnothersMarkKeepsItsOwnOutOfARestore`,
`aRestoreThatInsistsAddsEachMarkOnceWithItsHolder` and `FormatsTest.addingMarksKeepsTheirHoldersAndNamesAnObjectThatHasNoRoomForThem`.
