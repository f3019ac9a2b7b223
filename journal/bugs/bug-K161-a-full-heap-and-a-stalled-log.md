# K161: with a stalled log, a node whose heap ran out never exited

**Found by** the independent test of heavy calls and the log, run by a model.

**How it showed.** The node's output was a full pipe. It neither served nor exited, until the pipe was read.

**Cause.** Java prints its reason on standard output before it exits. The log had filled the pipe that both shared.

**Fix.** If a node's standard output is a pipe or a socket, the launcher gives Java a pipe of its own, which `cat` passes on. The log goes to standard error, so that pipe has room.

**Rejected.** `-XX:-DisplayVMOutput` would lose the reason and thread dumps. A thread of the node cannot help, since the blocked one holds up the next safepoint.

**Cost.** One idle `cat` for such a node. It needs a folder for temporary files, and without one the launcher does as before. Java's own logs, if an operator sends them to standard output, can still fill that pipe. [K174](bug-K174-the-last-line-of-process-1.md) has since replaced it for most pipes.

**Test.** `FullHeapTest`, which was expected to fail. It now goes through the launcher, with both outputs on one pipe.
