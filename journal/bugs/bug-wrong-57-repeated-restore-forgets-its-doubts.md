# A repeated restore forgot its doubts

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A restore was interrupted and run again, or a node failed under it. It then named fewer drivers or none, while new drivers kept the marks of removed ones.

**Cause.** The doubt was only in the reply to an object's first write. That write took the removal and raised the marks' versions, so a retry found nothing.

**Fix.** From level 8 on, an object notes that it was named. It stays so, whatever could be proved now, until its marks and fields equal a backup's.

**Cost.** An operator who decides for the cluster's marks has the object named by each further backup that differs.

**Tests.** `RestoredBackupsTest.aRepeatStillNamesMarksThatOutlastedTheBackupsRemoval`. `MovingFleetTest` loses the replies of a third of its restores.
