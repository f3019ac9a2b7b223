# K174, and the rest of K161: Java's own output

**Found by** the independent test of nodes' fixes, run by a model.

**How it showed.** When Java ended a node that was process 1 of a container, the log lacked the reason in 4 runs of 60. And without a folder for temporary files, a full heap still hung at an unread pipe.

**Cause.** [K161's fix](bug-K161-a-full-heap-and-a-stalled-log.md) passed the output through `cat`, which needs a named pipe, and dies with process 1.

**Fix.** The launcher opens the pipe anew through `/proc`, which gives it flags of its own, and makes that non-blocking. No process stands between. The script then lost no reason in 60 runs.
A socket, a named pipe or a system without GNU's `dd` keeps the `cat`. Its pipe is now non-blocking too, so Java's own logs cannot fill it and hang.

**Rejected.** Setting the flag on the inherited descriptor would give errors to every other writer that shares it.

**Cost.** What Java itself prints while the pipe is full is dropped, where `cat` passed it on later if it outlived the node. The exit code still tells of a full heap. Where `cat` is kept, both faults remain, as K161, and `FullHeapTest.norDoesItWithoutGnuDd` is expected to fail.

**Tests.** `FullHeapTest.thatTakesNoTemporaryFile` and `javaItselfWritesToThePipeThatTheNodeWasGiven`.
