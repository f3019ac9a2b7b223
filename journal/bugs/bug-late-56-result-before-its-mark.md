# A Java listener got a stale result before `onStale`

**Found by** two independent tests, run by models, on real processes. It was known as J2.

**How it showed.** A listener whose last word was "fresh" got a driver whose removal was 2 s late.

**Cause.** `Results.tell` told results first, and looked for turns afterwards.

**Fix.** Before a group of results is applied, the stream marks the queries that those will leave stale, and their listeners hear of it. The same goes for a result that was staged.

**Rejected.** Swapping the two steps of `tell` is shorter. But in `onStale` the query would then show a result whose changes the listener has not had. `starling watch --changes` would have printed the new snapshot without them.

**Cost.** One more lock and pass over each 128 results, which touches a query only if it is marked or old. With scripted gateways and 30,000 queries, a result took 585 and 616 ns, against 506 and 584 in 0.8.0, in alternating runs on a busy machine. A first result that is stale is now announced before it comes, so the bench and `starling watch` had to allow for that.

**Tests.** `StandingQueryTest.theMarkComesBeforeAStaleResultWhileTheQueryStillShowsTheLast` and the three after it. `aStaleFrameMarksTheResultUntilTheNextProgress` had asserted the old order.
