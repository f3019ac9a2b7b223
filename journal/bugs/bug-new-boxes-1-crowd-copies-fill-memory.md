# boxes-1: a watched crowd's copies filled the memory

**Found by** the independent test of regions and their queries, run by a model.

**How it showed.** On three small nodes, a crowd under 1,200 standing counts got 14 regions. Memory was at 150%, and most claims and new ids were refused, everywhere.

**Cause.** The copies that only spread queries were added with no look at the hosts' room, and again at once after a host had given one up.

**Fix.** They go only to hosts with room, and wait out the box's rest. The same run then had three regions, refused nothing, and was fresh.

**Cost.** Where memory is short, a crowd's queries have fewer threads, and may rest as stale.

**Test.** `PlacementTest.aCrowdGetsNoMoreCopiesWhereNoHostHasRoom`.
