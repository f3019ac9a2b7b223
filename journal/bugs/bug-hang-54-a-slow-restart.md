# hang-54 (K143): a restart of all nodes took up to 73 s, and `status` named `recover`

**Found by** the independent test of limits, run by a model, on six machines at the full load.

**How it showed.** No write was acknowledged for 29 to 73 s after a power cut. The machines were 67% idle, and `status` said that no member had the data.

**Cause.** One thread loaded a node's checkpoints, its fences and its files of events, and then took every copy through the log. To the leader, a node that had yet to report its copies looked like one without any.

**Fix.** `Replay` shares the shards among all cores ([1300](../1300-replay-on-all-cores.md)), also for `FullDisk`. `Outage` names the nodes that are reading, and speaks of lost data only for a shard of which no keeper is.

**Cost.** A starting node takes all of its cores for some seconds. A slice and its events take up to 32 MB, or a thirty-second of the heap.

**Tests.** `SharedReplayTest`, which caught a first version that ran the last slice on one thread, and `OutageAdviceTest`, which was expected to fail.
