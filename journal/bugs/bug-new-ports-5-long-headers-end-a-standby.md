# ports-5: callers without a token ended a small node that stands by

**Found by** an independent try of a fix for [other-7](bug-other-7-batches-readers-and-half-closes.md), run by a model. That fix caused it.

**How it showed.** Each of 2,714 callers sent one header of 30,000 bytes and kept its connection. A node of 128 MB ran out of memory.

**Cause.** The fix gave every passed connection a decoder, which keeps the array for its longest line.

**Fix.** That fix was undone, so such a node decodes nothing. The cost is that other-7 is open again there. A gateway had [the same mistake](bug-new-long-headers-fill-a-gateway.md), which has the test.
