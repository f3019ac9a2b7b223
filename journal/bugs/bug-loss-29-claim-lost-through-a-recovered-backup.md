# loss-29: a claim that came back after `recover` was left out of the next restore

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A restore had filled a space. A parked car was claimed there, `recover` lost that, and a backup brought it back. The next backup, restored over an earlier one, silently gave the car no claim.

**Cause.** The cluster's own backup made only unknown names its own, and this one had ended before. So the car still counted as unchanged since the first restore.

**Fix.** Every mark or field that a backup from the lost time adds, changes or ends is the cluster's own, unless that backup's object came whole from others.

**Cost.** If an object was both restored and written in the lost time, all those changes count as written.

**Test.** `BackupsAfterRecoveryTest.aLostChangeOfARestoredMarkIsInTheNextBackupOnceItIsBack`.
