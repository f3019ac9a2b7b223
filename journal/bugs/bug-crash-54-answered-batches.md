# crash-54: a gateway kept the batches that it had answered

**Found by** the independent test of threads, run by a model.

**How it showed.** Eight callers of counts and batches filled a heap of 4 GB in 150 s. Larger batches ended a node of 600 MB within 7 s.

**Cause.** `FirstResults` kept each batch in its queue while the batch's pace had work, and all batches share the pace of the one-shot queries. A finished batch had given its charge back, but kept its results.

**Fix.** The queue holds the owner of a pace, and never a batch. A batch drops its results in the method that returns their charge, and so does a single query, since their plans may stay in other queues for a moment.

In the two scripts, no call of the plain load is refused now, and the node outlives the large batches. It answers few of those: 6 of 1,704, on cores that also ran a build.

**Cost.** None was seen.

**Test.** `BatchesTest`, in `anAnsweredBatchIsLetGoWhileOtherQueriesWait`.
