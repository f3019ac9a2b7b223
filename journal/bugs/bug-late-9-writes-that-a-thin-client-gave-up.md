# Results were fresh without writes that Python or TypeScript had given up

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** In an outage of 11.5 s, a report failed, and a ban behind it was refused unsent. After the car's next report, it was offered as free in a fresh result.
With retries off, a write that a cut-off node had refused left results fresh for the whole cut.

**Cause.** Both clients went on counting only a write that had got no reply. They trusted the node with one that it had refused, and overlooked one that had never been sent.

**Fix.** Every live write that ends without a final outcome stays in the backlog, unless it lacked room. That alone would make each refusal cost 10 s of stale results, even after the caller's own retry.
So `Losses` takes a write out again once later ones have made all its effects good.

The same test cut clients off from three of five nodes. A few had told only those three of their waits. They now tell three more every 100 ms, up to 15.

**Cost.** Up to 300 small requests a second while a write is late. A write that is given up or cancelled, and that only another client makes good, keeps its space stale for 10 s.

**Tests.** In `test_backlog.py` and `backlog.test.js`: a write that is given up, one that was never sent, one behind a new id without room, and a long wait.
