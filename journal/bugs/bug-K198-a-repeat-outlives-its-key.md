# K198: a mark in doubt was repeated after its key was forgotten

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** A drop applied, its reply was lost, and the client's balancer had no node for eleven minutes. The client's repeat then applied again, and deleted another dispatcher's claim.

**Cause.** Each repeat that ended as `unknown` renewed the doubt, without a bound. The cluster keeps a key for ten minutes. In Python and TypeScript, a long `retry_for` did the same within one call.

**Fix.** No client sends a mark that may have applied once its first attempt is eight minutes old. The next write then waits until no copy is valid.

**Cost.** Such a call ends as `unknown` after eight minutes, whatever its time for retries. The next write can then wait for up to 70 s in Python and TypeScript.

**Not confirmed on real nodes.** The run that showed it was repeated once, and gave up when a call took over 60 s, presumably in that wait.

**Tests.** `OrderTest.noUnknownMarkIsSentForLongerThanItsKeyLasts`, and its twins.
