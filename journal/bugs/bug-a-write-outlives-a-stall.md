# A write outlived a long stall

**Found** in [673](../673-the-published-scripts-on-0-6-0.md), in 3 of 25 runs on crowded cores. A report to the leader got no reply while the other two nodes were frozen, and applied 19 s later with an age of 0.3 s.

**Cause.** A gateway gives up writes after 3 s, but only in its tick, which does not see the requests that wait for the next beat. After a stall that beat comes first, and sends them. No log is sealed when all were late together.
`OutlivedWritesTest` shows that by pausing all nodes. Why the real leader, which was not frozen, neither beat nor replied meanwhile is not known.

**Fix.** Each beat first gives up what is overdue.

**Cost.** One pass over the unanswered batches in each round.

**Tried** by a model that did not write it. The late report showed in none of 64 runs, but neither did the leader's silence. Two of 192 writes got no reply at a follower, and did not apply.
A recorded history on three nodes broke no promise. Two on five nodes were flagged before any fault, for members that the checker did not know. A second workload there uses the same tags, and a shorter control without it passed.
