# On two machines, a clean restart stopped the cluster twice

Found by a tester of the operator's tools, run by a model. Fixed in part.

**How it showed.** Three nodes on two machines had about 800 MB of tables. The lone one got SIGTERM and started 3 s later. Writes stopped while it read its disk,
and again for over 9 s while it fetched images. A join showed [the second stall too](bug-new-core-2-second-machine-stops-the-cuts.md).

**Cause.** The others had committed without it, so it was stranded. Once it was back every pair needed it, though it could store no step. After 3,000 such steps the cuts stop.

**Fix.** A copy that needs an image counts as new, and is not waited for. And one that is back within 8 s needs none, since nothing is committed without it.

**What is left.** Writes wait while that node is away and reads its disk, unless its machine has another ledger node. That was 15.5 s in the tester's case, on busy cores. A first fix let them go on,
and [acknowledged them on one machine](bug-limit-2-one-place.md). They can have two machines or go on, but not both.

**Test.** `TwoMachinesTest`.
