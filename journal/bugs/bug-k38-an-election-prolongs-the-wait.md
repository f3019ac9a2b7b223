# Each election began the wait for a sender anew

Found by an earlier independent test, run by a model, as other-26.

**How it showed.** After an outage, results wait up to 10 s for a sender that had said whether it is behind, as `ingest` does in its first moments. A new leader waited the whole time again.

**Cause.** A cut said that the senders were awaited, but not for how much longer.

**Fix.** It says so now, and a new leader goes on from there, with at least 500 ms for what was said during the election. After a leader of 0.8.0 it waits the whole time.

**Cost.** A few bytes in each cut of such a wait. The 10 s themselves stay: without them, results would be fresh without that sender's backlog.

**Test.** `SenderBehindTest.anElectionDoesNotProlongTheWaitForIt`.
