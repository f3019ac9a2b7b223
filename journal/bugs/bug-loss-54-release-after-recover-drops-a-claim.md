# A release after `recover` kept another's claim out

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One ride released a driver and another claimed him, in time that `recover` lost. The first ride released him again. The backup then left the second claim out and exited with 0, so a rival won the driver.

**Cause.** Whatever changed since a recovery counted as newer than its backups. But a holder's release ends only its own claim.

**Fix.** From level 8 on, the first release or renewal of a name after a recovery notes its holder. A claim from the lost time that the restore does not put back is named, unless its own holder or a removal has ended it. That also names a driver who has been won a second time.

**Rejected.** To put the claim back: the name's trace does not show whether somebody has dropped it without a holder as well.

**Cost.** An object whose claim is released across a recovery keeps that holder's name, once for each mark.

**Test.** `BackupsAfterRecoveryTest.aReleaseAfterARecoveryEndsNoOthersClaimUnnamed`.
