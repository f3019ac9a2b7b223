# hang-9: many watches by id went round the copies, and one polygon blocked all large queries

**Found by** the independent tests of stress and of queries, each run by a model. The third part of this bug, a post to a WebSocket,
is not covered here.

**How it showed.** With 900,000 ids followed, one late ledger node left them stale for a minute, and held up all writes. A spiral with
31,000 holes took a core for over 37 s.

**Cause.** A gateway left a node after 100 ms, and gave all its ids to the next copy at once, which made that one late in turn. And
each hole was compared with every layer of the outer ring.

**Fix.** Ids start and stop in slices at both ends, the newest and the oldest in turn. A node is waited for 10 µs longer for each id
that it serves. After 100 ms of counted work on holes, the rest are compared only with the outer ring's bounds.

**Cost.** When a ledger node dies, a gateway that follows 100,000 ids there turns away a second later, and its queries by id are stale
meanwhile. In a polygon of thousands of layers, a hole that lies outside the outer ring but within its bounds may not be reported as
a mistake. An exact check in less time needs a sweep, which does not hold for rings that cross themselves.

**Test.** `ManyIdsTest.manyIdsStartASliceAtATimeAndOutwaitAShortPause`, and `HolesTest`, which took 41 s before and 0.7 s after.
