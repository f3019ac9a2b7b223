# other-46: a node's folder could still change after its stop

**Found by** CI, where `FormatsTest` once failed with "Failed to close extension context". That is JUnit's error for a temporary folder that it cannot delete.

**Likely cause.** The stack trace was not kept, and the failure did not repeat on a quiet machine, so this is from reading. Closing the platform stops the actors, but lets a job on a disk lane finish. The test's node did not wait for that job, which on a slow disk can create or rename a file during the deletion.
A real node had the same order: it unlocked its folder, which the next process may be waiting for, a moment before it ended.

**Fix.** The tests' nodes wait for the lanes. A stopping node keeps its lock until the process ends. It does not wait for the lanes, since a disk that hangs would then hold up the stop.

**Test.** None of its own.
