# crash-58: waiting batches, and lists of many spaces, ended a gateway

**Found by** the first runs of `benchmarks/every-route`, on a build that had the fixes of crash-51 to crash-55.

**How it showed.** With heaps of 512 MB, 600 callers of `QueryAll` with 10,000 circles ended the gateway with an `OutOfMemoryError`. With 4,000 spaces, 600 callers of `/v1/spaces` filled its heap, and it ended during the next case. 539 bodies of fences took 324 MB, outside every budget.

**Cause.**

- Queries were counted and charged only once their actor had taken them. 39 prepared batches, of 284 MB, waited in its mailbox, and it emptied that in one turn while callers refilled it.
- A parsed gRPC request or line of fences takes about eight times its size, and was charged once or not at all. Any number of them under 1 MiB were parsed at once.
- The actor for writes made a list of all spaces for each caller, in one turn. The status and the metrics were written out by as many threads as there were callers.

**Fix.** Queries are counted on their caller's thread, a batch before it is prepared, and are charged while they wait. A turn takes 4,096 requests at most. Parsed requests, waiting rows of fences and the buffers of long answers are charged.
Inputs over 64 KiB take turns. Callers share a list of spaces, large lists are made in turns and charged, and the metrics are written for one caller at a time. The same cases now end no node.

**Cost.** While the callers' memory is full, a gRPC request of over 1.8 KiB is refused, and a body of fences stops with an error that names the limit. A status over gRPC passes through a worker.

**Test.** `BatchesTest`, in `whatIsOverALimitIsRefusedBeforeItWaitsForTheActor`, `FenceRefusalsTest`, and `EveryRouteTest` for the list of spaces. The turns, and the charges of gRPC requests and long answers, have only the benchmark.
