# A new watch ended while its map was on its way

**Found by** an independent test of roads, run by a model.

**How it showed.** The only gateway had been emptied, and was fetching a map. A new watch by road ended for good, in Java with `RESOURCE_EXHAUSTED`.

**Cause.** The receipt said `no_room`, as for a full node, and on that the clients give a new watch up once they have tried all nodes.

**Fix.** The receipt also has `soon`, unless the node cannot take the map, has got stuck with it, or no node has it. All three clients then keep asking, as they do for a running watch.
Earlier clients skip the field, and earlier nodes never set it, so it needs no level.

**Rejected.** To hold the watch at the node would block the later operations of its stream, and keep it from a gateway that could answer at once.
The same speaks against holding a single query, which is what is left of K69: a balancer or client passes a 503 on to another node at once, while a fetch can take minutes.

**Cost.** One field. A Java watch gets its first result up to 3 s after the map has come.

**Tests.** `MapsThroughFaultsTest.aNewWatchIsToldToKeepAskingForSuchAMap` and `butNotForOneThatTheNodeCannotTake`, `StandingQueryTest.butWaitsWhileItsMapIsOnItsWayToOne`, and one such test in each other client.
