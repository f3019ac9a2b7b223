# Results were fresh without a write at a starved, restarting node

**Found by** the independent recorded test, run by a model, once. It is open.

**How it showed.** Two writes reached a node that was reading its disk on saturated cores, and were refused after 2 s. For 0.2 s in between, pongs elsewhere were fresh.

It repeats on three real nodes if the restarting one shares its core with 12 or 24 busy loops: in 8 of 8 tries, until up to 4 s after the write. Four tries with up to six loops did not show it.

**Cause.** The leader takes a node for dead after 180 ms without a word. It keeps the tickets that the node has told of, but not the age of its unread sockets.
In a capture of four tries, 130 of 133 late fresh answers came during or just after such a gap in the node's words. The other three came 0.2 to 0.3 s after a gap, and are not explained.
The node sent other bytes during some of those gaps, so it was not wholly unheard.

**Not tried.** The cause was found too late for this release. Keeping the age would make all spaces stale for 10 s after a slow node dies, and miss a stall that begins before the write is told of.
Counting any byte as a sign of life would close only some of the gaps. For the rest, see [limit-21](bug-late-3-unheard-refusals.md).

**Test.** `UnheardFailuresTest.unreadSocketsGoOnCountingWhileTheirNodeStalls`, expected to fail.
