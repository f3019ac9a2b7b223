# `up` waited for the wrong node

Found by the independent test of the operator's tools, run by a model.

**How it showed.** `up` failed after 100 s beside a drained node, while the cluster served. After `kill PID; starling up` it did too, and left that node down.

**Cause.** It wanted `/readyz` of every gateway, drained or not, and listed the nodes that were down only once.

**Fix.** It passes over a drained gateway, waits for a node that the status calls `stopping`, and starts whichever goes down while it waits.

**Cost.** One more field in the status.

**Test.** `ProcessesIT.upPassesOverADrainedNodeAndRestartsOneThatIsStopping`, which was seen to fail with the fix taken out.
