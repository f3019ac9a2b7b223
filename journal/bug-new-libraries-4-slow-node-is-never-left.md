# libraries-4: Python and TypeScript never leave a node whose link turns slow

**Found by** an independent test of the fixes to the clients, run by a model. The fix of hang-8 caused it. **It is still open.**

**How it shows.** When the link to the node in use turns slow, the watches stay stale, although other servers are well. 0.4.0 moved on.

**Cause.** The bytes of any unfinished line put the deadline off, also those of a long line of changes.

**Not tried, for lack of time.** Count such bytes only while some watch has no result on this connection.

**Why the fix of hang-8 stays.** Without it, a large result over a slow link never arrives from any server, with no fault. This needs
a fault of one link, and the results are marked stale.

**Test.** `test_a_node_whose_changes_trickle_in_is_left` in `test_stream.py`, which is expected to fail. TypeScript has none.
