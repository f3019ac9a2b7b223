# loss-57: a clean stop of all nodes aged claims

**Found by** the independent check of a recorded history, run by a model, on real processes.

**How it showed.** All nodes got SIGTERM while one write had failed. A claim of 5 s that was being renewed had expired after the restart, and a rival won the driver. SIGKILL kept it.

**Cause.** The nodes closed their ports at once, and then waited up to 10 s for a retry. They went on beating, so the leader took the cluster for idle, and the time counted.

**Fix.** A node that closes its port says so in its beats, by the flag of one that is cut off. Time counts only while some gateway has neither. A leader of 0.8.0 heeds that flag too.

**Cost.** None.

**Test.** `ClaimsInOutagesTest.aClaimAgesOnlyWhileSomePortIsOpen`. Its case with all ports closed failed before.
