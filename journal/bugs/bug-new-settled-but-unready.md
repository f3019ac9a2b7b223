# A node that stood by was settled, though unready

**Found by** running the port's tests while their calls to sockets were delayed at random.

**How it showed.** Now and then `BalancerTest` got 503 from `/readyz`, and then 200 from `/settledz`, which is to say the same once the node has caught up.
Without TLS, behind a link of 75 to 150 ms, it lasted: real nodes at 100 ms did so in 25 of 34 looks, and in none after the fix.

**Cause.** Since [ports-1](bug-new-ports-1-kept-connections-closed.md) a link can be too slow for first writes only. `/readyz` knew that state, and `/settledz` did not.
The test's link, which became too slow for any write, could pass through it.

**Fix.** Both follow the link's advice. A rolling restart now waits at such a node, as at any other that is unready.

**Test.** `BalancerTest.aLinkThatIsTooSlowForAnyWriteOrForAFirstOneMakesTheNodeUnready`, with the shorter delay.
