# Invalid lines from impatient callers ended the node

**Found by** the independent test of the fixes to memory, run by a model, on real processes.

**How it showed.** Sixty callers posted 10,000 lines of CSV to `/v1/write`, gave up after a second, and tried again. The node exited with code 70, since an event loop had been stuck for 16 s.

**Cause.** A bad line is slow to read. A caller who has gone looks like one who has only closed its own side, so each body was read to its end, on a thread of its own. Some hundred of those starved the loops.

**Fix.** Once a body has 256 bad lines, and they are over a tenth of it, it needs one of 16 turns (`BadLines`). Without a turn it ends there. Writes and fences get an error line that says how far they applied, a batch of queries gets 503, and so does a watch unless its stream has begun and ends.

Waiting for a turn was not built. The bodies of callers who had gone would pile up for minutes, and their space would be stale all that time.

**Cost.** Beside 16 others, such a body's later lines get no outcomes. If it is live, its space is stale for 10 s, since they may have been valid.

**Test.** `BadLinesTest`. The script's node exited before the fix, and lives now.
