# Cars made banned U-turns

**Found by** the independent test of roads, run by a model.

**How it showed.** A car that had passed the rider ranked first, by a U-turn at a `no_u_turn` or where a bridge began. 56 of Moscow's 106 restrictions allowed theirs.

**Cause.** GraphHopper gives a U-turn its cost before it looks at restrictions, and stores none for `only_*`. The import also allowed one at each of its nodes, and every way's end is one.

**Fix.** `Bans` makes banned runs of arcs from the relations. `Turns` allows a U-turn only where three open roads meet, or nothing else is lawful.

**Cost.** None that was measured. See [the design](../1160-who-decides-what-a-map-means.md), which also has what was rejected.

**Test.** `RoadRulesTest.aBannedUTurnIsNotTaken`, `noCarTurnsRoundWhereTwoWaysMerelyMeet` and `RandomTownsTest` failed before.
