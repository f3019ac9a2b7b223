# doors-3: a sender who was refused at several ready nodes in turn made nothing stale

**Found by** the independent try of the fixes to the port, run by a model. It was left of [guards-2](bug-new-guards-2-others-hide-refusals.md).

**How it showed.** Four nodes stood by behind a link of 100 ms, and were ready. A vehicle used them in turn over plain HTTP, with a new
connection each time. 22 of 22 writes were refused, and 852 of 853 progress lines were fresh.

**Causes.** Such a write waits one round trip for its connection to the gateway, so it is two trips old, but readiness counted one.
And each node saw a refusal only every 2.8 s, while its gateway forgot them after 2 s.

**Fix.** Without TLS a node is unready from 75 ms. A gateway remembers a node's late writes for 45 s, unless three of its requests
have been in time since. So a busy node's hiccups do not add up, nor do first writes, which are a minute apart.

**Cost.** Availability: between 75 and 150 ms such a node is unready. It also hung up on its callers, until [ports-1](bug-new-ports-1-kept-connections-closed.md).

**What is left.** Tries that come to each node less often than every 45 s are not noticed. Nor are those that come less often than
every 2 s among others that are in time, though such a node is unready if its link is the cause.
No memory mends that. A sender that was told `refused` and then stays silent looks to that gateway like one whose retry applied elsewhere. To be stale until
its next try, results would have to be stale for as long after every single refusal, and a first write after a quiet minute may be refused with no fault.
The first has a test that is expected to fail, `ReadinessTest.aSenderWhoIsAlwaysLateButSeldomTriesMakesResultsStale`. The second can have
none while refusals are counted by node and not by sender: its input is that of the test of hiccups, which requires the opposite.

**Tests.** In `ReadinessTest`: `aSenderWhoIsLateAtSeveralNodesThatStandByInTurnMakesResultsStale` and
`hiccupsOfANodeThatStandsByAndMostlyPassesInTimeMakeNothingStale`. `GatewayLinkTest.aLinkThatIsTooSlowOnlyForFirstWritesKeepsItsCallersAndWantsNoNewOnes`.
