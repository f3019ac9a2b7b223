# doors-3: a sender who was refused at several ready nodes in turn made nothing stale

**Found by** the independent try of the fixes to the port, run by a model. It was left of [guards-2](bug-new-guards-2-others-hide-refusals.md).

**How it showed.** Four nodes stood by behind a link of 100 ms, and were ready. A vehicle used them in turn over plain HTTP, with a new
connection each time. 22 of 22 writes were refused, and 852 of 853 progress lines were fresh.

**Causes.** Such a write waits one round trip for its connection to the gateway, so it is two trips old, but readiness counted one.
And each node saw a refusal only every 2.8 s, while its gateway forgot them after 2 s.

**Fix.** Without TLS a node is unready from 75 ms. A gateway remembers a node's late writes for 45 s, unless three of its requests
have been in time since. So a busy node's hiccups do not add up, nor do first writes, which are a minute apart.

**Cost.** Availability: between 75 and 150 ms such a node is unready. It also hung up on its callers, until [ports-1](bug-new-ports-1-kept-connections-closed.md).

**Second fix.** A sender who was always late still made nothing stale if it tried less often than every 45 s, or than every 2 s among
others that were in time. Refusals were counted only by node, where that looks like hiccups or first writes. `LateSenders` now counts them
by sender too, whom it knows by its node and the first object of its request. It forgets one only when a write of that object is in time there.
A write that took under 150 ms does not count: it was a first write.

Behind a link of 125 ms, beside a sender that was in time, a vehicle had 10 of 10 writes refused, about 2.5 s apart. From its third try on, 751 of 751
progress lines were fresh before, and 150 of 625 are now. When it retried each refusal on the same connection, 529 of 529 were fresh.

**Its cost.** Availability: a sender who always tries a slow node first makes all results stale for 2 s each time, even if its retry applies
at another node. Once a gateway has refused such a write, it hashes the id of each live write that is passed to it. That was not measured.

**What is left.** Results are fresh again from 2 s after each try until the next, which is most of the time for a sender who seldom tries.
A sender that was told `refused` and is then silent looks like one whose retry applied elsewhere. To stay stale until its next try,
the whole cluster would have to be stale for minutes for one caller who has left. That was judged worse, and not built.
A gateway forgets its own refusals after 2 s too. A sender whose requests start with another object each time is counted only by its node.

**Tests.** In `ReadinessTest`: `aSenderWhoIsLateAtSeveralNodesThatStandByInTurnMakesResultsStale` and
`hiccupsOfANodeThatStandsByAndMostlyPassesInTimeMakeNothingStale`. `GatewayLinkTest.aLinkThatIsTooSlowOnlyForFirstWritesKeepsItsCallersAndWantsNoNewOnes`.
`LateSenderTest` has the second fix, and `resultsStayStaleBetweenTheTriesOfASenderWhoIsAlwaysLate`, which is expected to fail.
So is `ReadinessTest.aSenderWhoIsAlwaysLateButSeldomTriesMakesResultsStale`, whose late writes took under 150 ms and come 46 s apart.
