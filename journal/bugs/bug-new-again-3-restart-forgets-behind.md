# again-3: results were fresh for a moment after an outage, while `ingest` was behind

**Found by** an independent try of the fix of [senders-3](bug-new-senders-3-new-leader-forgets.md), run by a model.

**How it showed.** Most nodes restarted, and `ingest` fell behind meanwhile. HAProxy takes a node back up to half a second after it serves, so results were fresh for
0.2 to 0.8 s until the word arrived: 10 to 31 lines in each of three restarts. It did not show with direct addresses or nginx.

**Cause.** The cluster knew nothing of a sender that reached no node.

**Fix.** Such a sender also says that it keeps up, once a second, and each cut records whether one has been heard. If cuts then stop for over a second, results are
stale until one is heard anew, or for 10 s after the ledger stores again. The same three restarts gave no fresh line.

**What is left.** A sender that stays away for longer, or goes away with no outage, looks like one that has ended: [limit-5](bug-limit-5-what-cannot-be-known.md).

**Cost.** With `ingest`, results can be stale for a second longer after an outage, and for 10 s if it has ended meanwhile. Each cut is two bytes longer, in format 4.

**Tests.** `SenderBehindTest.afterAnOutageNothingIsFreshUntilASenderThatKeptUpIsBack`, and the two after it.
