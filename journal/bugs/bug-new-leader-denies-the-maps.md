# A node that had just joined could say that a map did not exist

**Found by** the simulation's seeds by road, in one of the first 148, before maps were released.

**How it showed.** A node joined, and the leader lost power. The new node then refused a watch with "there is no map", which clients take as final. A query would have got status 400.

**Cause.** A poll without orders for maps says that there are none. A new leader polls before its planner has made any orders. Nodes that knew a catalog ignored that, and one that knew none believed it.

**Fix.** Once there has been a map, a poll without planned orders says that they are pending. The node then cannot tell, and sends callers to another.

**Test.** `RoadMapsTest.aNodeThatJoinsUnderALeaderWithoutAPlanNeverSaysThatThereIsNoSuchMap` failed before, on the polls.
