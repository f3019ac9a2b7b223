# A piece of a large area repeated `entered` for a key

**Found by** the independent test of feeds, run by a model, in 2 of 10 runs.

**How it showed.** A gRPC subscriber got `entered` for a key that it held, in a piece marked `more`. A reset followed, so no whole result
was wrong, but the Java client asserts that this cannot happen.

**Cause.** A region put off its part of an area, and so did not say that an object had left. The gateway passed on the neighbour's half
of the crossing. It shows only if the host has no time to start the part again in the same frame.

**Fix.** A host says that a part was put off, and the gateway starts an area with several parts over at once, as it would at the reset.

**Cost.** One more kind of entry between nodes.

**Test.** `HostMemoryTest.anAreaWithOnePartPutOffSendsNoHalfOfACrossing`.
