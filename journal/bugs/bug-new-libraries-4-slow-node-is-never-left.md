# libraries-4: Python and TypeScript never leave a node whose link turns slow

**Found by** an independent test of the fixes to the clients, run by a model. The fix of hang-8 caused it.

**How it showed.** When the link to the node in use turned slow, the watches stayed stale, although other servers were well. 0.4.0 moved on.

**Cause.** The bytes of any unfinished line put the deadline off, also those of a long line of changes.

**Fix.** Such bytes count only while some watch has no result, and only on credit: if the line turns out to be no first result, the
earlier deadline holds again. Without that second part, a watch that is replaced all the time would have kept the client there.

**Cost.** A first result is still waited for however slow its link is, since nothing shows that another would be faster. A large
area that is replaced while it arrives now starts again at the next server.

**Tests.** "A node whose changes trickle in is left" and "a watch without a result excuses one long line at most", in `test_stream.py`
and `stream.test.js`.
