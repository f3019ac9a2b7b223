# A failed report was written off for its values

**Found by** the independent test of staleness, run by a model.

**How it showed.** Reports 4 (`busy`) and 5 (`free`) of a free driver failed, and report 6 without tags applied. After the retry of report 4, fresh results lacked the driver until report 5 was retried.

**Cause.** `Lacks` took report 5 for needless, since its tags equalled the stored ones. But their version was older, so report 4 could still replace them. Fields had the same fault. So had a removal of an object without fields, which an older retry could give some.

**Fix.** A write is missing while it is newer than the stored version of any part that it sets. Values say only whether it needs room.

**Cost.** Such a write keeps the results around its object stale until its retry, or for 10 s.

**Tests.** `LacksTest` and `LocalStalenessTest.failedTagsCountThoughTheyEqualTheStoredOnes` failed before, and both forms of the script pass. Two cases of `LacksTest` had asserted the bug, and now assert the opposite.
The simulation's check already went by versions. `verify` counted an overtaken write only if it was never retried, and replayed a retry at the time of its first refusal. `FreshnessTest.overtakenTagsAreLateUntilTheirRetry` covers both.
