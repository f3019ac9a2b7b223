# Questions and repeats filled links that were full

**Found by** `ShortageTest`, in the simulation.

**How it showed.** After a node's pause on links that were 80% full, a tenth of the writes applied in some seconds, and the backlog passed 8 s.

**Cause.** Gateways asked about every slow write, and asked again before any answer came. Clients repeated and named writes that were late everywhere.

**Fix, in part.** See [1241](../1241-work-that-lateness-makes.md). The backlog reaches 3 s, but results stay stale, so the test is still expected to fail.

**Cost.** A failed request is found one round trip later. A lost question is repeated after 100 ms, and not 20.

**Tests.** `FailedWritesTest.aRequestThatNobodyRetriesCostsFewQuestions` and `OverloadedWritesTest.nothingIsRepeatedOrNamedWhileAllGatewaysAreBehind` failed before. It was not tried on real links.
