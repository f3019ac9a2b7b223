# hang-8: Python and TypeScript retry a stream for ever

**Found by** the independent test of the clients, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A first result that took over 30 s never came. | Only fresh progress put the deadline off, and that waits behind the result. | So do the bytes of an unfinished line, and each first result that the connection owes since its start. Whole lines of other kinds do not, since a node that is cut off goes on sending them. |
| Watches that did not fit a node's buffers raised nothing, and kept a small one stale. | The node's last line was taken for any break. | After three such ends, and `retry_for`, the likeliest watches raise the node's words. |
| A failover took 30 s. | The patience came back only when every watch had a result, which among moving riders is never. | It waits only for the watches that the connection began with, and for 10 s at most. |
| In Python, a watch that was opened during `close` never ended. | The client counted as closed only at the end of `close`. | It counts from the start. |

**Cost.** The clients know a lack of memory by the words "its limit of" or "their limit of" in the node's line. If other callers keep every
node full for that long, an innocent watch can be the one that raises.

**Tests.** `test_stream.py` and `stream.test.js`.
