# A test's bystander was evicted by chance

**Found by** running the port's tests while threads were stopped at random for up to 40 ms. That also failed the [test of reports](bug-test-reports-merged-by-chance.md) in three runs of five.

**How it showed.** In `ShortBuffersTest.aCallerWhoStallsInALineOrAFrameIsEnded`, the bystander's stream was gone.

**Cause.** The test was wrong. It moved the clock by a second before the node had noted that the stream's first line was sent, so that line seemed to have waited.

**Fix.** It first has a request to that stream answered. Its assertions are unchanged.
