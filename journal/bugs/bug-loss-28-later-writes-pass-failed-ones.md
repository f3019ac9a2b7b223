# Python and TypeScript sent an object's later writes after its earlier ones had failed

**Found by** the independent test of clients and connectors, run by a model. No release had it.

**How it showed.** One call uploaded 100 cars' tracks in three requests, while the cluster was paused for 20 s. The first request failed, but the third applied. The caller's retry was then superseded, and its fence events were lost.

**Cause.** Before a retry, the objects that need none are taken out of the call and go on alone. Those whose writes were being skipped after a failure were taken for such, and the record of their failure stayed behind.

**Fix.** An object that has failed stays in its call, so its remaining writes are `refused`.

**Cost.** Those outcomes wait for the other objects' retries, as in 0.6.0.

**Tests.** "Writes behind a failed one stay unsent while another object is retried", in `test_backlog.py` and `backlog.test.js`.
