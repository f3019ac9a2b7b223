# SIGTERM at the upgrade's gate was no clean stop

Suspected from reading by a tester of the operator's tools, run by a model.

**How it showed.** A node that waited to convert its folder had no handler for the signal, and so the JVM's exit code of 143.

**Cause.** The handler was added only once the node had started.

**Fix.** It is added first, and removed if the start fails.

**Cost.** None.

**Test.** `ProcessesIT.aNodeThatWaitsForItsClustersUpgradeStopsCleanly`, which gets 143 with the fix taken out.
