# hole-54: `recover` gave a lost space's objects to the next space

**Found by** the independent test of the operator's tools, run by a model, on real processes.

**How it showed.** One bit of the sole survivor's `ledger/catalog` was flipped. `recover` named only recent writes as lost, but all spaces and fences were gone. The spaces that `restore` then made had other tenants' objects.

**Cause.** A damaged catalog reads as an earlier state of itself, which a running cluster mends from its peers. A recovery took the furthest catalog whatever the tables had met, and numbers of spaces were given out again.

**Fix.** Survivors say which step of the catalog their copies have met. If no catalog reaches that, `recover` refuses, and names the file and the remedy.

**Rejected.** To call those shards wholly lost would destroy them on confirmation, and leave no more than a restore into a new cluster does.

**Cost.** That recovery now needs another survivor or a backup.

**Test.** `RecoveredSpacesTest.copiesAreNotRecoveredWithoutTheSpacesAndFencesThatTheyHaveMet`, which failed before.
