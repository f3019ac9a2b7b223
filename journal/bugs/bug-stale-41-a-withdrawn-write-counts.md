# A cancelled Python write made its whole space stale for 10 s

**Found by** the independent test of freshness, run by a model.

**Cause.** `Turns` took every write that ended without an outcome for one that it had given up. Those stay in the backlog that it tells the cluster of, until they are made good or lapse.

**Fix.** A call's writes leave the backlog when it is cancelled, wherever they are, and never become losses. A coroutine that is closed or cancelled before it starts runs none of its code, so `Call.is_over` looks at its state before each attempt.

**The other clients** have no such case. A promise cannot be cancelled. In Java, cancelling the future withdraws nothing and the write goes on, and a caller that is interrupted while it waits for room is refused before its write counts.

**What stays.** A node that has refused a write counts it until a retry comes or it lapses. The node cannot know that the caller has lost interest.

**Tests.** In `test_backlog.py`, `test_a_write_that_is_withdrawn_counts_for_nothing_wherever_it_is` and the one after it.
