# A restart of all nodes forgot the writes that they had refused

**Found by** the simulation, in seed 107 of `EndedSessionsTest`.

**How it showed.** Results were fresh without a write that had first been tried a second before.

**Cause.** It was refused while no leader could commit anything, so only the nodes' memory knew of it. Then the power failed everywhere.

**Fix.** While no leader echoes its word, a node notes on disk which spaces have overdue writes (`OverdueFile`). Its next process keeps those stale for what is left of the 10 s.

**Cost.** A node that restarts within 10 s of such a refusal keeps its space stale for the rest of them, even if a retry has applied.

**Left.** A refusal in the last 400 ms before all nodes die leaves no note. A wall clock that jumps ahead across the restart ends the wait early.

**Test.** `UnheardFailuresTest.aRefusalThatNoLeaderHasHeardOfOutlastsARestartOfAllNodes`. The seed fails without the fix, and passes with it.
