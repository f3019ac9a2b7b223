# loss-56: a moving fence lost a dwell

**Found by** the independent check of a recorded history, run by a model, on real processes.

**How it showed.** A fence with `dwellSeconds` and `leaveAfterSeconds` came back over parked cars for a moment. In a fleet of 400,000 most of their dwells were never written.

**Cause.** A large table meets a fence's editions a lap of its scan late, and then several at once. The dwell was due under the middle one, but only a timer writes it, and none had been armed.

**Fix.** From level 8 on, an object that meets an edition late first gets the dwell that was due under the one before, with the time at which it was due. Leaves already had that rule.

**Cost.** None. Steps of level 7 keep their events.

**Test.** `MovingFencesTest.oneThatTheFenceCameBackToGetsItsDwellThoughItMeetsThatLate`, which failed before at level 8.
