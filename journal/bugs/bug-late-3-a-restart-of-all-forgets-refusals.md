# A restart of all nodes forgot the last refusals

**Found by** the independent test of freshness, run by a model. It was left over from [late-3](bug-late-3-unheard-refusals.md).

**How it showed.** If all nodes died within 400 ms of a refusal, or restarted with clocks that had jumped ahead, results were fresh without the write.

**Cause.** A node notes a failure on disk only once it is overdue, and dated that note by the wall clock.

**Fix.** A leader takes all nodes to have crashed if no cut has admitted its own process, no gateway of the last cut has spoken to it, and one of those was not drained. Results are then stale until any failure from before its start has lapsed.
The cuts carry what is left of that time to the next leader. The note is timed by the machine's uptime, which needs no boot id: a time that is too far ahead shows a reboot, and the writes are older than that.

To note every failure at once was considered. It leaves the time of the disk's write, and all writes that were open or unread.

**Cost.** After a crash of all nodes, or of a lone one, results are stale for 10.5 s from the start of the leader's process, even if the outage was long. So they are after a stop of one node after another, whose last nodes cannot drain.
At level 6, a second election within that time ends it early.

**Tests.** `RestartsTest` in `tickets`. Six of its eight cases fail without the fix.
