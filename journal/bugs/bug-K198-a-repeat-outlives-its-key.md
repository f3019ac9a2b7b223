# K198: a mark in doubt was repeated after its key was forgotten

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** A drop applied, its reply was lost, and the client's balancer had no node for eleven minutes. The client's repeat then applied again, and deleted another dispatcher's claim.

**Cause.** Each repeat that ended as `unknown` renewed the doubt, without a bound. The cluster keeps a key for ten minutes. In Python and TypeScript, a long `retry_for` did the same within one call.

**Fix.** No client sends a mark that may have applied once its first attempt is eight minutes old. The next write then waits until no copy is valid.

**Cost.** Such a call ends as `unknown` after eight minutes, whatever its time for retries. The next write can then wait for up to 70 s in Python and TypeScript.

**On real nodes.** The script that showed it gives a call only 60 s, and so quits in that wait. A second independent test ran a copy that gives 130 s, and the claim survived in Python and TypeScript. Java was not run.

**Tests.** `OrderTest.noUnknownMarkIsSentForLongerThanItsKeyLasts`, and its twins.
