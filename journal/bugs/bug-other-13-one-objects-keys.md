# other-13: one object's keys got its whole shard's marks refused

**Found by** a model's reading of the documents' own limits.

**How it showed.** On three nodes of 256 MB, one car got about 45,000 marks with new keys. For ten minutes, the claims of
all cars in its shard were refused for memory: 13 of 1,000.

**Cause.** Keys went into a shard's share of memory in the order of their arrival, whoever they belonged to.

**Fix.** A mark's new key must leave as much room as its object's keys take already. One object so stops at half of what was free,
and n objects leave one part in n + 1. A fixed quota would have been a new limit, and a counter for each object would
cost memory for each. A count-min sketch of 4 KB a table gives the sum, and follows from the keys, so no checkpoint changes.
A drop that frees a mark is exempt. `status` counts the doubled weight, so it still names the cause.

In the same run all 1,000 claims now apply.

**Cost.** Format 4. One object's marks are refused at half the number, and so are those of one in 65,000 of its shard's other ids.

**Tests.** `GrowthTest.oneObjectsKeysLeaveRoomForOthersAndComeBackAsTheyExpire`, whose first form was expected to fail
before, and `MemoryGaugeTest.aShardThatOutgrowsTheOthersIsNamedAsTheCause`.
