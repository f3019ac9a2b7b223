# An object that only passed through got a dwell

**How found.** Over HTTP, with `dwellSeconds` 1 and `leaveAfterSeconds` 2. One request took a car into the fence and out again.
A second later it got a `dwell` at a place 14 km away, and then a `leave` which said that the visit had lasted 0 ms.

**Cause.** The wait for a return counted as part of the visit, even if no return came. The simulation's oracle had the same rule.

**Fix.** A dwell is not due while the object is outside, or has expired before the dwell's time. If it is back in time it never left, and gets the dwell at once.
The oracle has the new rule, and is as exact as before.

**Cost.** A dwell can come as late as the return. After an outage, an object that expired in it gets its dwell with its next report.
