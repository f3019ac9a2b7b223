# Old garbage made a node shed its queries

**Found by** a model's reading of the fix for [crash-4](bug-crash-4-wide-areas.md), and then shown on a real node.

**How it showed.** A node of 1 GB held a fleet and 40,000 standing queries, while streams of 30,000 more came and went. It logged that its heap held
769 MiB of the 707 allowed, and ended a stream for that. Once that stream had gone, 410 MiB were alive. The collector's log also showed a full collection, from 1,002 to 486 MB.

**Cause.** Before it believes a high reading, the node asks for a collection. Under G1 that only marks. Garbage between live objects is freed by the young
collections that follow, and the reading was taken before any. A quiet node has none, and each further marking called them off.

**Fix.** After the marking the node brings on young collections, until the reading is low enough or they free no more. A full collection would
do the same, but stops a large node for seconds. In two runs of the same load no reading was past the limit.

**Cost.** A node near its limit has two or more further young collections, every 2 to 10 s at most.

**What is left.** A reading under 90% of the limit is believed with its garbage, and a burst's charges come on top of it. So in both runs the
node was still short for moments, while a stream of 30,000 queries started, and refused or ended streams then.

**Test.** `HeapWatchTest.norDoesGarbageThatOnlyLaterCollectionsFree`, against a model of G1.
