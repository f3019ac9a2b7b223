# A leader with few nodes took the majority for dead

**Found by** the simulation, in seed 1 of a build with other timing.

**How it showed.** Two of five nodes were cut off. A query at one of them was fresh without a write that the others had got 533 ms before.

**Cause.** The two were most of the voters and most of the gateways, so they went on making cuts until their lease ended. They excused the silent gateway after 180 ms, though that one was with the majority.

**Fix.** Once a node has fallen silent, cuts are clear only up to when most members last answered, until they have answered again (`Speakers.mayBeCutOff`).

**Cost.** After the loss of a gateway, pongs can trail by a poll's period, 200 to 400 ms, for one more poll.

**Test.** `UnheardFailuresTest.aLeaderWithMostVotersButFewNodesDoesNotTakeTheOthersForDead`, which fails without the fix. The seed passes with it.
