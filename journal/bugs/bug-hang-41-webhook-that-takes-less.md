# hang-41: a webhook that takes only small posts got no event

**Found by** the independent test of users' reports, run by a model.

**How it showed.** A receiver with a limit of 100 kB answered 413 to the same post for ever. A 200 with a broken body was retried too.

**Cause.** A frame was split into posts once, before any retry. And the HTTP client threw while it drained the body, after the status had come.

**Fix.** A 413 halves the posts, and each full post that is taken adds one event again, so a passing 413 slows nothing for good. Once a status has come it decides, and the body gets one second.

**Not chosen.** Halving after any failure would also suit a receiver that hangs up on a large post. But it would send more requests to one that limits their rate.

**Tests.** `postsShrinkToWhatItTakesAndBringEachEventOnceInOrder` and `andThoughItsBodyIsBroken` in `WebhookTest`.

## A 413 that never arrives

The independent test of clients and connectors, run by a model, used a receiver that answers 413 by the `Content-Length` and closes without reading, as HTTP allows. The forwarder's write then fails before it reads the answer.
With a send buffer of 64 kB, 13 posts of 229 kB in a row ended so, and no event arrived.

A connection that breaks now halves the posts too. A refused connection does not, and nor does any other status, so a receiver that is down or limits its rate gets no more requests than before.
The test is `theyShrinkTooIfItResetsTheConnectionButNotIfItIsDown`.
