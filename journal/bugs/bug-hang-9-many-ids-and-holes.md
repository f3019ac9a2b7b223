# hang-9: many watches by id went round the copies, and one polygon blocked all large queries

**Found by** the independent tests of stress and of queries, each run by a model. The third part of this bug, a post to a WebSocket,
is not covered here.

**How it showed.** With 900,000 ids followed, one late ledger node left them stale for a minute, and held up all writes. A spiral with
31,000 holes took a core for over 37 s.

**Cause.** A gateway left a node after 100 ms, and gave all its ids to the next copy at once, which made that one late in turn. And
each hole was compared with every layer of the outer ring.

**Fix.** Ids start and stop in slices at both ends, the newest and the oldest in turn. A node is waited for 10 µs longer for each id
that it serves. Holes that lie together are cleared by one test of the box around them, and a polygon whose holes
still take a second of counted work is refused. A first fix compared the later holes only with the ring's bounds, which let a
misplaced one pass unreported.

**Cost.** When a ledger node dies, a gateway that follows 100,000 ids there turns away a second later, and its queries by id are stale
meanwhile. A polygon with thousands of holes scattered among thousands of layers is refused, where it used to take
minutes. An exact check in less time needs a sweep, which does not hold for rings that cross themselves.

**Test.** `ManyIdsTest.manyIdsStartASliceAtATimeAndOutwaitAShortPause`, and `HolesTest`, whose first form took 41 s before the fix.
