# Results were fresh without a write at a starved, restarting node

**Found by** the independent recorded test, run by a model, once. It is partly fixed.

**How it showed.** Two writes reached a node that was reading its disk on saturated cores, and were refused after 2 s. For 0.2 s in between, pongs elsewhere were fresh.

It repeats on three real nodes if the restarting one shares its core with 12 or 24 busy loops: in 8 of 8 tries, until up to 4 s after the write. Four tries with up to six loops did not show it.

**Cause.** The leader takes a node for dead after 180 ms without a word. It kept the tickets that the node had told of, but not the age of its unread sockets.
In a capture of four tries, 130 of 133 late fresh answers came during or just after such a gap in the node's words. The other three came 0.2 to 0.3 s after a gap, and are not explained.
The node sent other bytes during some of those gaps, so it was not wholly unheard.

**Fix.** If a node's last word says that its sockets are overdue, that counts for 10 s, like the failures that it has told of.
In four tries each, late fresh answers fell from 133 to 8, and the latest from 4.0 to 0.7 s after the write.

**Cost.** If a node dies while it is that far behind, all spaces stay stale for 10 s.

**What is left.** A stall that begins before the sockets are overdue. Counting any byte as a sign of life would close only some of those gaps, and was not built. For the rest, see [limit-21](bug-late-3-unheard-refusals.md).

**Tests.** `UnheardFailuresTest.unreadSocketsGoOnCountingWhileTheirNodeStalls` failed without the fix. `unreadSocketsCountThoughTheirNodeStallsAtOnce` is expected to fail.
