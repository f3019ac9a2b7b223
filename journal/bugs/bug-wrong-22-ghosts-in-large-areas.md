# wrong-22: a large polygon with a range listed objects outside it

**Found by** the independent test of queries, run by a model.

**How it showed.** "Battery of 20 or more in this district" listed scooters a kilometre outside, standing or asked once.

**Cause.** Two shortcuts met. A first result in pieces remembered which waiting objects lay in inner cells, and relied on a hit to forget that. The sieve for ranges drops the hits of an object that fails the range before and after.
So an object could leave unheard, then pass the range, and be taken for inside.

**Fix.** The first shortcut is deleted. A later piece judges each object wholly as it is by then, which also covers a slot that has gone to another object.
An exception for ranges would have left the same trap for every other sieve. Objects of a result in pieces that lie outside the polygon's inner circle each cost one test on the polygon.

**Test.** `PiecesTest`.
