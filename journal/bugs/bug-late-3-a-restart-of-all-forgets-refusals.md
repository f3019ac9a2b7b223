# A restart of all nodes forgot the last refusals

**Found by** the independent test of freshness, run by a model. It was left over from [late-3](bug-late-3-unheard-refusals.md).

**How it showed.** If all nodes died within 400 ms of a refusal, or restarted with clocks that had jumped ahead, results were fresh without the write.

**Cause.** A node notes a failure on disk only once it is overdue, and dated that note by the wall clock.

**Fix.** A leader takes all nodes to have crashed if no cut has admitted its own process, no gateway of the last cut has spoken to it, and one of those was not drained. Results are then stale until any failure from before its start has lapsed.
The cuts carry what is left of that time to the next leader. The note is timed by the machine's uptime, which needs no boot id: a time that is too far ahead shows a reboot, and the writes are older than that.

To note every failure at once was considered. It leaves the time of the disk's write, and all writes that were open or unread.

**Cost.** After a crash of all nodes, or of a lone one, results are stale for 10.5 s from the start of the leader's process, even if the outage was long.
At level 6, a second election within that time ends it early.

**Tests.** `RestartsTest` in `tickets`. Six of its first eight cases fail without the fix.

## A stop of one node after another looked like a crash

**Found by** the independent test of this fix, run by a model. No release had it.

**How it showed.** Three real nodes got SIGTERM in turn. After their start, results were stale for 7.8 s from the first answer, though no write had failed. A first start and a stop of all at once cost nothing.

**Cause.** A clean stop was known only by its drain, and the last node has no majority to commit that.

**Fix.** A process that has read and settled all its writes leaves its tickets in that note, with its incarnation. The next one takes them over, and names that incarnation in its word.
The leader waits only until each gateway that was not drained has such an heir. The heir removes the line at once, so that its own crash is not taken for that clean stop.

Heirs could replace the drains here. But then a node that stays off, or one that stopped on 0.7.0, would cost the 10 s.

**Tests.** `RestartsTest.norDoesAStopOfOneNodeAfterAnother` fails without the fix. The three after it show that a refusal or a crash still counts.

## The drill of a restart of all

`DrillTest.resultsAreSoonFreshAfterARestartOfAll` wanted fresh results 10 s after the start, which this fix forbids. It now wants the same progress at 10 s: writes apply in time, and every query has those of 430 ms before. The mark itself must end within 150 ms of the lapse.

To take the outage off the wait would have kept the test as it was. But a gateway can outlive the last cut and refuse a write just before it dies, and clocks can be wrong after a reboot. Both would be fresh too early.
