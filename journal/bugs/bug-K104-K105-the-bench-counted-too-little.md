# The bench counted too few objects and cores, and did not say so (K104, K105)

**Found by** earlier runs at the full load.

**K104.** Objects that expired before the final count were rightly absent, so the run passed, though a loss of theirs could not have been seen. The summary now says that the count is incomplete, and by how many, and the figures have `oracle/fleetMissed`.

To keep the objects alive until they are counted was not built. In an overload they expire because their reports are refused, and a longer time to live would change the load that is measured. To fail such runs would fail every run of an overload.

**K105.** The cores were the sum over the threads that were alive, so one that ended took all its time with it, even that from before the measurement. The total is now the process's own count. The row of an ended thread's kind is still too low.

**Cost.** None for a node. The oracle looks twice at each object that it has not found.

**Test.** `OracleTest.aCountThatComesAfterObjectsHaveExpired…` came with its figure. `.ci/extra.d/bench-usage` counted 0.01 s of 0.3 s before.
