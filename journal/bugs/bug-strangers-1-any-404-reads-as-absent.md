# strangers-1: any web server's 404 reads as an absent object, and ends all watches

**Found by** the independent test of the clients, run by a model.

**How it showed.** One of three listed nodes died, and a stock nginx came to run at its address. Python's `get` gave `None` 120 of 120
times for an object that was there, its writes raised, and it never left that address. All 12 watches ended for good, in Python and
in TypeScript.

**Cause.** Both clients took any 404 to a GET for "absent", and nearly any other status under 500 for what every node would say. Nothing
showed that a node had answered. Of the same kind: a node's own 404 for a wrong base path read as absent, and a stranger's page with
status 200 raised a parser's error at each call.

**Fix.** An object is absent only on the node's own words, `there is no object`, which older nodes say too. Nodes now name their cluster in each
reply, and such a refusal is final at once. Any other is final only when all servers have given one with no answer in between, so a proxy's 401 or
413 still raises and names its cause. A 404, a 405, or a 200 that is no answer, from something that is no node, is never final.

Counting every reply without the header as no answer was not tried: it would shut out older nodes, and hide a proxy's 401 behind endless retries.

**Cost.** About 36 bytes in each HTTP reply. An older node's refusal, as of a bad query, is asked of all servers first. If one of them is down, the
call fails only after `retry_for`, perhaps with that one's error, and a watch with a bad token stays stale until it is back. So it is with a proxy's.
A watch whose only address says 404 stays stale, as at a closed port.

**Tests.** `test_strangers.py`, `strangers.test.js` and `MeantClusterTest.everyRefusalNamesTheCluster`. On real processes the find's script now has
120 of 120 found and written, and 12 of 12 watches running, in each language. The older clients pass their cluster tests against the new nodes.
