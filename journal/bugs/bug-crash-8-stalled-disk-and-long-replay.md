# A stalled disk filled the heap, and so did a long replay

**Found by** the independent tests of storage and of the known leads, run by models.

| How it showed | Cause | Fix |
|---|---|---|
| A node whose disk was frozen under load ran out of heap after about 35 s. | It turned new batches away, but then fetched each from a peer once it was committed, and queued it for the log. | While an eighth of the heap waits for the disk, it takes and asks for no batch. Its copies catch up later. |
| A node with a small heap and 346 MB of log ran out of heap at every start. | The replay kept every batch that a peer might still ask for. Only a running node left those to the log. | The replay does so too, and notes where they lie. |

**Cost.** On a heap under 512 MB, new batches are turned away sooner: at a sixteenth of it, not at 32 MB. A replay still
keeps all while the cluster has never stored its first step twice, since a copy that it founds later may need them.

**Tests.** `LedgerTest.aNodeWhoseDiskStallsTakesNoMoreThanItHasRoomFor` and `aReplayKeepsInMemoryOnlyWhatItHasRoomForAndServesTheRestFromTheLog`.
