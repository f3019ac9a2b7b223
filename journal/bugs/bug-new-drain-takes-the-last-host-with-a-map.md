# A drain took the last host that had a road map

**Found by** the independent test of restores and maps, run by a model.

**How it showed.** One of three hosts had the heap for a map. `drain` of that one exited with 0, and queries by road got 503 from then on.

**Cause.** A drain counted the map's disks, which the ledger nodes supplied, and never asked for a host. And [placement](bug-k165-placement-ignores-maps.md) exempted a draining host from the rule that keeps a box's last copy with a map.

**Fix.** `Drains` refuses if no other host has the map or is fetching it, and reports the same obstacle if that comes about later. The exemption is gone, so a drain also waits for a host that is still fetching, until the boxes have moved there.

**Rejected.** The check is no part of what decides whether stopping nodes hand their roles over. They stop anyway, and their votes and copies should move.

**Cost.** If other hosts have the map and no memory for the boxes, the drain does not fail at once. It fails when its wait is over, and the node keeps those boxes.

**Tests.** `MapsThroughFaultsTest.theLastHostWithAMapIsNotDrained` and `PlacementTest.aDrainEndsOnlyOnceAnotherHostHasTakenOverTheRoadMap`.

**The same for gateways.** The independent test of the operator's tools, run by a model, drained the only one of two gateways that had room for a map. A gateway needs the map too, and the check looked only at hosts. One check now serves both roles, and costs nothing. `MapsThroughFaultsTest.norIsTheLastGateway` failed before.
