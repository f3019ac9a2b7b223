# Beside a lagging copy, a replay filled the heap again

**Found by** the published script of [the earlier bug](bug-crash-8-stalled-disk-and-long-replay.md), in two runs of two. A node with a heap of 128 MB and 320 MB of log ran out of heap at every start. 0.5.0 starts, so no release had this.

**Cause.** A replay left batches to the log only once it had dropped a step. Steps are now kept for a copy that lags, and a node's log can begin after the oldest of them.
This log began near step 88, while the cluster kept all after step 68. So no step was dropped, and the replay held 222 MB.

**Fix.** It leaves batches to the log as soon as a step says that the cluster's first is no longer kept. Only a copy that starts from that one could need them.

**Cost.** None. By reading, a replay still holds all of a new cluster's first steps, for as long as they were kept for a copy that had stored none.

**Test.** `LedgerTest.aReplayStaysWithinItsRoomIfTheLogBeginsAfterWhatALaggardNeeds`.
