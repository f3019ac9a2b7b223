# A6: a sole survivor of `recover` acknowledged writes on one disk

**Found by** the independent reading of the promises, run by a model. The test of a newcomer's first day saw `status` call that healthy (other-53).

**Cause.** A recovery with one ledger node made the same kind of cluster as an operator who founds one on a single node.

**Fix.** The succession marks such a cluster as a `survivor`, unless the former one was itself founded on one disk. Its copy then pairs with itself for no write. Gateways refuse writes at once and say why, `status` has the same sentence, and the time counts as downtime, so no claim ends while it cannot be renewed. Queries, events and backups work.

**What it broke.** The independent try of the fix found that such a survivor could not be backed up while a claim was open: an export skipped any snapshot inside a downtime, and now all were. An export that falls into a step of downtime now takes the snapshot before that step (`LoneSurvivorTest.itCanBeBackedUp…`, which failed before).

**Rejected.** To serve nobody would also have ended the old answers of a survivor whose whole machine is later rolled back to that time. But then no backup could be taken from the only copy.

**Cost.** After such a recovery, writes and restores wait for a second node.

**Test.** `LoneSurvivorTest.itAnswersButTakesNoWriteUntilASecondNodeHasItsCopy`, which failed before, and `RecoverTest.oneOfThreeGoesOn…` for the claim. Eleven cases that wrote to a sole survivor now add a node first.
