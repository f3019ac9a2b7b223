# strict-2: garbage under a burst of watches ends streams

**Found by** a model's check of the tests, as what is left of [this fix](bug-new-garbage-counts-as-shortage.md). **It is still open.**

**How it shows.** With a limit of 100, a heap of 40 live and 49 garbage is believed. A burst charges 20, and the node sheds work with 60 alive. No answer is wrong.

**Cause.** A reading under 90% of the limit counts with its garbage, and charges come on top at once.

**Weighed, and not built.** To shed only after a collection would let a real burst grow for as long as that takes, which is how crash-4 ended nodes. To collect at every reading would stop a large node often.

**Test.** `HeapWatchTest.norDoesGarbageUnderABurstOfCharges`, which is expected to fail.
