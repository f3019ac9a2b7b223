# late-2: writes wait in a client while results are fresh

**Found by** the independent tests of clients and of freshness, each run by a model.

**How it showed.** Behind a full uplink, Java's writes were 16 s late in fresh results. Behind a balancer whose node froze, they were 5 s late.
In Python and TypeScript, one report that `maxIds` refused held up the other cars of its call for 18 s.

**Causes.** Java told of a wait only if the cluster seemed to be its cause, and began anew at each retry. The others told of none.
Java had one link to each address. `Turns` freed a request's objects only once all its writes had ended.

**Fix.** Each client keeps one number: the age of its oldest live write without an outcome, from the call. From 100 ms on it tells the nodes, and from 500 ms on its own results are stale, up to the late write's snapshot.
Java says it on its write links, at once if it holds a write back, since pongs would else pass that, and from 200 ms on also on `WaitLinks`. The others post it to `/v1/waiting` at three addresses. A write that is given up with no node's answer counts for 10 s more.
Reports that memory or `maxIds` refuses are left out, with the writes behind them. `Turns` frees each object before the others' retry. Java opens up to three spare links to a balancer that is quiet for 200 ms.

**Cost.** A client cannot tell a slow reply from a lost write, so a writer with a round trip of about 400 ms, or a narrow uplink, keeps its space stale. A waiting client sends 20 words a second to each listener.

**Tests.** `WaitingWritesTest`, `test_backlog.py` and `backlog.test.js`. Their cases fail without the fix, but for those that forbid needless staleness.

**Behind refused tags.** At 140% of the memory, a plain report that waited behind a refused new set of tags was left out too, though it would have applied.
From level 6 the ledger tells whether a refused report's object is present, and the reply then says `laterMayFit`. The clients count what waits behind such a one, so results are stale until they give it up.
`GrowthTest` and each client's tests above have a case for it.
Refusals for visits that fill the memory left that word out, though a later report outside the fences would apply. They now give it too (`FencesTest.tooManyVisitsWaitOrAreRefusedUntilTheirFencesGo`).
