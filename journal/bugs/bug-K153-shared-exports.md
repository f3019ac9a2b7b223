# K153: two slow backups kept out every other space's

**Found by** an independent test, run by a model.

**How it showed.** While one space had two exports open, another's backup or restore waited.

**Cause.** A ledger node served two exports, whatever their spaces.

**Fix.** Beyond those two it serves the first of each space, up to 16 in all. The exports of all spaces at once count as one space's. An export that costs too much memory is ended, as before.

**Rejected.** No limit in all. Each export keeps its own copy of every record that changes, so thousands would slow every write.

**Cost.** Up to 16 such copies, where there were two. Fifteen spaces with slow backups can still make a further one wait.

**Test.** `SharedExportsTest` was expected to fail.
