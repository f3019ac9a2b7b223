# A quiet table refused good backups

**Found by** a test that was expected to fail, as known issue K63.

**How it showed.** In a small cluster that began on 0.6.0, `restore` asked for `--merge` for a backup from after the upgrade.

**Cause.** A table noted the end of untraced restores only at its next write, which might be much later.

**Fix.** It now does so at its first step of level 8. That costs nothing. A table that has noted a late time already keeps it, since the true one was never stored.

**Rejected.** The time of the table's last change, which would be earlier still. Expiring marks move it, at steps that may differ between copies.

**Test.** `BackupsAfterRecoveryTest.aLateFirstWriteAfterTheUpgradeCastsNoDoubtOnEarlierBackups`.
