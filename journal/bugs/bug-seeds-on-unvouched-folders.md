# Seeds served an earlier cluster's folders

**Found by** the independent review of 0.7.0's known issues, run by a model. A test was expected to fail for it.

**How it showed.** Seeds without notes or `--cluster-id` started on the folders of an earlier trial, out of their cluster's reach. They served that trial's data.

**Cause.** A missing note proved nothing, so the folder alone said whose node it was.

**Fix.** `Affiliation` refuses a used folder of level 7 unless a note or `--cluster-id` names its cluster. Every start now writes the note, so one start with the id repairs a lost one.
Older folders pass, since their releases needed no note, and their first start writes it. `up` gives its nodes their id once after their folder has moved.

**What is left.** A machine that is rolled back whole has the earlier cluster's note too. Only `--cluster-id` stops that, or the real cluster's call.

**Cost.** A container without lasting notes needs the id to restart.

**Test.** `SecondHistoryTest.andWhenTheyHaveNeither` failed before.
