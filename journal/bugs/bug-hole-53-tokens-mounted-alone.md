# hole-53: a revoked token worked again after a restart

**Found by** the independent test from other products' bug reports, run by a model, on real processes.

**How it showed.** The tokens file was mounted by itself, and replaced outside by an editor that keeps a backup. The running node granted nothing, but after a restart in the same container it read the backup.

**Cause.** A mount follows its source through a rename. The node noticed a change of the source's name, and a new process has nothing to compare with.

**Fix.** A node does not start on a tokens file that is mounted by itself, and says to mount the folder. Such a mount never showed a replaced file anyway.

**Cost.** Whoever mounts the file alone, as with Kubernetes' `subPath`, must change that before the upgrade.

**Test.** `TokenFileTest.norWithAFileThatIsMountedByItself`, which failed before. The refusal breaks the script's set-up, so a copy checks the refusal, and the same steps with a mounted folder.
