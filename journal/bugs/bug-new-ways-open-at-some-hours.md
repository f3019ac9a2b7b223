# Ways that open at some hours stayed closed, and three other misread signs

**Found by** the independent tests of the operator's tools and of roads, run by models, with `maps build` and real nodes.

**How it showed.** A bridge with `motor_vehicle=no` and `motor_vehicle:conditional=yes @ (Sa,Su)` was closed, against the manual, so a car 500 m away cost 4,500 m. So were gates and single directions with hours. `motor_vehicle:backward=agricultural;forestry` closed nothing, and `vehicle:backward=no` overruled `bicycle=yes`.

**Cause.** Conditions were left to GraphHopper, which reads only a single rule with clock times, and only on ways. Values for one direction were not read as lists. They also came before the tags of a narrower class, where OpenStreetMap's order is the class first and then the direction.

**Fix.** `Access` reads lists, and turns each rule that opens something at some time into a plain tag before any other rule sees it. `Signs` follows that order.

A second independent test found that GraphHopper still opened `yes @ (06:00-10:00 AND disabled)`, and that only the last value of a list counted. It no longer sees conditions, and lists are read. A third found that this had closed seasonal roads, and those with two times joined by `AND`. Each part of a condition must now be a time, which a month is too.

**Left as it is.** `motor_vehicle:backward=psv` is no value of that key, and closes nothing.

**Cost.** One more look at each key of a way while a map is built.

**Test.** New cases of `RoadRulesTest.tagsGiveAccessAndDirection`, and `aGateThatOpensAtSomeHoursIsOpen`. Six failed before, and two more before the second fix.
