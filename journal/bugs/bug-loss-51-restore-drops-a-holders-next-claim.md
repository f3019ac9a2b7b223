# A restore dropped a holder's next claim

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A fleet moved out, back and out again. A holder had released a driver in the second cluster, and claimed him anew in the first. The last restore left that claim out and exited with 0, so a rival won the driver.

**Cause.** The release left its holder in `Provenance.settled`. `MarkJoin` took that holder's claim out of every later backup before it looked for disputes.

**Fix.** From level 8 on a backup that has seen the release replaces it, and any other difference is named. See [journal 1120](../1120-a-restore-needs-proofs.md), which also has the cost.

**Tests.** `RestoredBackupsTest.aHoldersNextClaimIsTakenOrNamed` and `MovingFleetTest`. The last step of `aReleaseKeepsOutOnlyItsOwnClaim` had asserted the silence, and now expects the name.
