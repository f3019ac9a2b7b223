# Joined roads were dropped, and islands kept

**Found by** the independent tests of roads and of extracts, run by a model.

**How it showed.** A car on a one-way road into town was missing. A rider beside a gated car park in a village got no car.

**Cause.** GraphHopper finds islands by strong connection, and with ferries. Below 200 roads the import kept them all.

**Fix.** `Streets` joins the open roads whichever way they run. It drops a part of under 200 roads that is under a third as long as the part with the most roads. A first rule went by the longest part. One of 102 real cuts showed that a lone long road could then make a village an island.

**Cost.** A rider beside a road that only leads in gets only the cars on that road. See [the design](../1160-who-decides-what-a-map-means.md), which also has what was rejected.

**Test.** `RoadRulesTest.oneWayRoadsIntoAndOutOfALargeTownAreKept`, `smallIslandsAreDroppedFromAVillage` and `aFerryJoinsNothing` failed before.
