# callers-2: `ingest` is far behind on a narrow link, and results keep turning fresh

**Found by** the independent test of the clients and `ingest`, run by a model. The fix of wrong-12 left it.

**How it showed.** With 4 Mbit/s to the cluster, one progress line in ten was fresh while a car was up to 35 s behind Kafka.

**Cause.** The word "behind" queued among the batches, and a gateway forgets it after 500 ms.

**Fix.** `BehindLinks` sends it on connections of its own. Having the gateway keep the word until it is taken back would not have
been enough, since the first one would still queue.

**Cost.** A client with `behind` has one more connection to each gateway, with an empty request a second. If nothing at all reaches any
gateway for 500 ms, the mark lapses, as for a process that has died.

**Test.** `BehindTest`.
