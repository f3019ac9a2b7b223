# Seeds served an earlier cluster's folders

**Found by** the independent review of 0.7.0's known issues, run by a model. A test was expected to fail for it.

**How it showed.** Seeds without notes or `--cluster-id` started on the folders of an earlier trial, out of their cluster's reach. They served that trial's data.

**Cause.** A missing note proved nothing, so the folder alone said whose node it was.

**Fix.** `Affiliation` refuses a used folder of level 7 unless a note or `--cluster-id` names its cluster. Every start now writes the note, so one start with the id repairs a lost one.
Older folders pass, since their releases needed no note, and their first start writes it. `up` gives its id to each node that lacks its note.

**What is left.** A machine that is rolled back whole has the earlier cluster's note too. Only `--cluster-id` stops that, or the real cluster's call.

**Cost.** A container without lasting notes needs the id to restart.

**Test.** `SecondHistoryTest.andWhenTheyHaveNeither` failed before.

## `up` without its notes

**Found by** the independent test of founding and folders, run by a model.

`up` at first gave the id only if its folder or `XDG_STATE_HOME` had changed. In a new container with only the data volume neither has, so the nodes refused, and advised a flag that `up` does not take.
It now looks for each node's note, and keeps no file of places. `LoneNodeIT.upStartsItWithoutItsNotesButNotAgainstThem`; the same steps failed on the package before.
