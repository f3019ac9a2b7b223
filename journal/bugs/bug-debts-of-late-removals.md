# Two removals were judged wrongly as missing writes

**Found by** the independent test of data and clocks, run by a model. After a node's restart, `status` said that live writes
had not applied, though every write had its outcome. The load had removals under the `seq` of the stored report. Reading
the code gave the cause below, and its mirror.

**Cause.** A failed removal counted as missing while it was newer than the object's tags. One under the stored `seq` changes
nothing, so no retry settled it, and results stayed stale for up to 10 s. One that is older than the tags can still end
marks, yet results were fresh without it.

**Fix.** `Lacks` now follows what a removal does in both cases. Only checks of failed writes run that code.

**Test.** Two cases of `LacksTest`.
