# One long header on each kept connection filled a gateway's heap

**Found by** an independent try of the fixes to the port, run by a model, beside ports-5.

**How it showed.** A read token sent one header of 30,000 bytes on each of 6,000 connections to a gateway of 128 MB, and kept them. The heap stayed at 121 MiB,
the node's log was sealed again and again, and another caller's write was refused. Headers of 11,500 bytes did the same.

**Cause.** The decoder keeps the array for its longest line. That was counted, but too low, since the array doubles, and an idle connection was never ended for it.

**Fix.** Past 8 KiB it counts at its real size, and as waiting for its caller. So such connections are ended in a shortage, the largest first. The write then applied.

**Cost.** While buffers are short, a connection with a request head of over 8 KiB may be ended, with its stream.

**Test.** `ShortBuffersTest.soIsAKeptConnectionThatOnceBroughtALongHeader`.
