# Regions moved to hosts that all lacked a road map

**Found by** reading the fix of [hang-62](bug-hang-62-no-host-holds-the-new-map.md), by a model, and then shown in the simulation.

**How it showed.** Some hosts had no room for a map. After a loss or a move, both twins of a box were among them, and its queries on that map got 503 for good. Hosts that had just joined, and were still fetching, could do the same for a while (a part of K69).

**Cause.** Only a put asked whether each box has a host with the map.

**Fix.** Placement knows which maps each host lacks (`RoadMaps`). No move or trim takes a box's last copy of a map away, and a new twin goes to a holder if the first lacks one. Where a box has none all the same, a copy moves to a holder, even one in reserve.
Memory comes first: a holder gets only the copies that it has room for, and a full one still sheds them.

**Rejected.** To empty every host that lacks a map would let one space's large map shrink the cluster for all. To add a third copy would fight the rule that sheds twins when memory is short.

**Cost.** While few hosts have a map, they carry a copy of every box. Where all have all maps, the plans are as before. Three maps that no two hosts hold between them are still not all served.

**Tests.** `MapsThroughFaultsTest.aRegionMovesToAHostThatHasTheMap`, which was expected to fail, and `PlacementTest.eachBoxComesToAHostWithEachRoadMap` and `noBoxLosesItsRoadMapToHostsThatHaveJustJoined`.
