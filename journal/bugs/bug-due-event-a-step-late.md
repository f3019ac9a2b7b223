# An event that a changed fence made due came a step late, unless a write was repeated

**How found.** Seeds 3400181 and 3800315 had a dwell and a leave one step before the oracle's.

**Cause.** A put can shorten `dwellSeconds` or `leaveAfterSeconds`, so that the time is up at once. The table looked at its timers only before a step's changes, so the event came in the next step.
But any write of the object brought it in the same step, even a duplicate. The oracle had the same delay, and sees no duplicates.
The docs say that the event comes when the time is up, so the early events were the right ones. None was false, lost or doubled, and all copies agreed.

**Fix.** The table looks at its timers again after its scan. The oracle now demands the event in the step of the put.

**Cost.** During a scan, timers may take twice their share of a step.

The oracle's [new rule for dwells](bug-dwell-after-leaving.md) was read against the docs on the way. It follows them, and is still exact to the step.
