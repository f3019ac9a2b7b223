# crash-53: one batch beside many late writes ended its gateway

**Found by** the independent test of guards and limits, run by a model.

**How it showed.** With 9,000 late writes in one crowd, a batch of 10,000 triangles around it held the gateway for 16 s, and the node exited.

**Cause.** Each answer was tested against each late write within its bounds, in one turn. Streams had a budget for that search, and one-shot queries had none.

**Fix.** The budget has moved into `Touch`, which both use. A space's one-shot queries share one at each actor, and an answer that finds it spent is stale. Each query brings enough for an ordinary search.
The streams had two holes of the same kind: one search could not be broken off, and a test against a scribble of 250,000 corners counted like one against a circle. Both are closed.

The script's batch now takes 0.8 s beside the late writes, and 0.6 s without.

**Cost.** Beside thousands of late writes, wide one-shot queries of that space may be called stale though none of those could change them.

**Test.** `ManyLateWritesTest`, in `soAreTheLaterAnswersOfABatchWhileAnOrdinaryQueryIsStillJudged`.
