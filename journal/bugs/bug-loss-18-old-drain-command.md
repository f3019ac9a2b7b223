# loss-18: the `drain` of 0.6.0 called nodes with the only copies retired

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** Three draining nodes of 0.7.0 were cut off for 15 s. The command of 0.6.0 exited 0 for each, they were emptied, and up to 30 shards were lost.

**Cause.** That half of the fix of loss-3 was in the command alone. The status still dropped a silent node after 8 s, and the old command, like any script that polls, takes that for the drain's end.
The leader also answered a repeated attempt of the first request with `drained`, once the node was no member.

**Fix.** `Drains.unfinished` names the absent, draining nodes that may have a last copy, by the rule that refuses to retire them. They stay among the status's nodes, as silent, draining and not drained. No attempt is answered with `drained` for them, and an undo is refused.

**Cost.** The status's nodes are no longer only members. The fix acts while the leader runs 0.7.0.

**Test.** `LastCopiesTest.aDrainingNodeStaysInTheStatusForAsLongAsItHasALastCopy`.
