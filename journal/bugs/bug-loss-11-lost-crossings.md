# Crossings were lost after long gaps, and at the edge of large circles

**Found by** the independent tests of fences and of files, run by a model, on real processes.

**How it showed.** Two fixes lay either side of a toll gate. If a tunnel or an outage between them outlasted `ttlSeconds`, there was no `cross`. Lines that passed 72 m inside a circle of 200 km gave none either.

**Cause.** `Judge` drew a line only from a fix that had not expired to one that had not. A circle's nearest point was found on a flat map. And a line over the 180th meridian was bent at a rounded latitude.

**Fix.** From level 6 on, expiry plays no part in `cross`. That includes a fix that has expired on arrival, as after an outage, since it would else hide the line that leads to it. Only a removal ends a track.
`Course` halves a line until a point is inside the circle, or a bound on its curvature shows that none is. It tests edges in whole numbers, on a map without an edge at the meridian.

**Cost.** A vehicle that is switched off and carried past a gate gets a `cross`, unless it was removed. A test against a circle takes two distances in place of one, and some tens when the line grazes it.

**What is left.** A fix that lies inside the fence and has expired on arrival enters nothing, as documented, and neither of its lines is between two positions outside.

**Tests.** The tunnel, the late fix and the large circle in `BilledVisitsTest` fail with the rules of level 5. `CourseTest` holds 3,000 seeded lines against a search, to a millimetre, at poles and antipodes too.
`FenceOracle` had copied the test of expiry from the code, and now has it only for steps below level 6.
