# late-41: a node that stops cleanly hides its last refusal

**Found by** the independent test of freshness, run by a model.

**How it showed.** A node turned a write away in its last milliseconds, and results stayed fresh without it.

**Cause.** The process exited before its next word had left.

**Fix.** It exits only once a leader has a word that is newer than its last ticket, or has not answered for a lease's term. See [the design](../710-a-clean-stop.md).

**Tests.** `LastWordTest.resultsAreStaleWithoutTheWriteHoweverLittleTimeTheNodeHas`, and `CleanStopTest.theStopHandsTheTicketsOverAfterTheLastCallerAndWaitsForThat` in `server`. Both fail without the fix.

The finder's script needs a whole request to be refused on a kept connection. The node now serves such a request or has closed the connection, so that set-up fails. A copy that sends the write down the ended feed shows nothing.
An independent test, run by a model, checked that copy: with the wait for the leader taken out, it shows this bug and stale-42.
