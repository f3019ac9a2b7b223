# history-2: a gateway could lose its link to a restarted host

**Found by** the independent check of recorded histories, run by a model, which read it in the code. It was not shown on real processes.

**How it would show.** Both hosts of a box restart while it is being merged. Some queries at one of them then stay stale, since they get no orders.

**Cause.** The lost region stays on record until the merge is done, beside the new process's regions. A gateway keeps one link for each address,
so the dead process's displaced the other, and the next region made a second link to the same process.

**Fix.** A view leaves out the regions of a process that another has followed. Their place is a hole, as it is once they are dropped.

**Cost.** None.

**Test.** `ViewsTest`.
