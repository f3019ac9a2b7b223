# hang-52: a stalled reader of the log hung the node

**Found by** the independent test of a newcomer's first day, run by a model, on real processes.

**How it showed.** With stderr on a full pipe, the leader hung at its next line, and did not exit. Mostly the cluster then stopped serving.

**Cause.** Each thread wrote its own lines, under one lock. The watchdog logged before it halted.

**Fix.** A node's lines go through `QueuedLog`, which has a thread of its own and room for 4,096. It drops the rest, and says how many once the reader goes on. A process that ends waits at most a second for its last lines.

**Cost.** A node that is killed can lose its last milliseconds of log. One that fails beside a stalled log runs a second longer.

**Left.** `ingest` and `forward` still print on their working threads.

**Test.** `QueuedLogTest`. Its class is new, so what was seen to fail before is the script on real processes.
