# Repairs that never began or never ended

**Found by** the independent tests of membership and of the operator's tools, run by a model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A supervisor kept restarting a node with a full disk, and its copies were never rebuilt. | Each short life answered a poll, so it was never lost. | After three lives, of which none stored for 8 s, it is as unfit for copies and votes as a slow node. `status` names it. |
| SIGTERM to an old process drained its replacement. | The request named only the node. | The call names its process, and the leader ignores the stop of any but the member. |
| `recover` and `/settledz` never passed on a lone survivor. | Its copies were clones that waited for a comparison. | A shard's only copy awaits none. |
| A survivor that was lost during `recover` ran on for ever when it returned. | It had the first attempt's id, which was in no lineage. | A node that was to found that attempt, and was recovered otherwise, tells it to stop. |
| The leader's drain dropped a node behind a bad link. | Its successor was chosen by age alone, and could be at that link's other end. | A voter without bad links comes first. |
| A gateway that reached no host of some box passed `/readyz`. | It compared only its links to ledger nodes and to most members. | It is unready while the leader hears all those hosts and it hears none. It still takes writes. A sole gateway stays ready. |

A node in a loop stays a member, so that it still counts for a majority and keeps what no other node can take. On real processes its copies were rebuilt after 17 s.

**Cost.** Three quick restarts by hand move a node's copies too. A new leader counts lives afresh.

**What is left.** A gateway pings only 25 members and the ledger nodes, so in a larger cluster it can overlook hosts. If all other voters have bad links, some successor must drop a node. A node that starts while one of three is absent fails `/settledz` until that one is back or retired, as it must, so Kubernetes sends it no callers.
Nodes that have passed once stay ready.

**Tests.** Three cases of `DepartingNodesTest` and both of `LoneSurvivorTest` failed before the fixes. One each of `DrainTest` and `CutOffGatewayTest` was expected to fail, and each has another such case for what is left.

The script for the old process later failed its set-up now and then. It always cut off the third node, and required that the lead stay, which it cannot if that node leads. A copy that cuts off a follower passed seven runs of seven, and showed the bug on 0.6.0.
