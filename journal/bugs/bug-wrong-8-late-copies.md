# A late copy of a request undid what came after it

**Found by** the independent tests of the connectors and of the known leads, run by models.

**How it showed.** A client or balancer gave up on a frozen node or a broken link, and repeated a request elsewhere. The
first copy arrived later. A release then dropped its holder's next claim, an `unwatch` or `watch` replaced a later
`watch` without a word, and a drain began again after its undo.

**Cause.** None of these requests had an identity, so a copy looked like a new request.

| Request | Fix |
|---|---|
| A holder's release | It may have a key, which format 4 honours. The key is matched only with equal releases, since 0.4.0 let a release carry its claim's key. A release that frees a mark keeps its key however full the table is. |
| A post to a stream | The recipes give all copies one `Starling-Request-Id`. The stream's node takes each line of that request once. |
| A drain or its undo | The same id, which the Java client also sends, is kept in the replicated state. So are the ids of the nodes' own calls to the leader. |

Refusing whatever has waited long at a node was considered. It misses time in the network, which is how the release came late.

**Cost.** Format 4. A release's key takes about 60 bytes for ten minutes. A program that sends equal releases under one
fixed key now has all but the first ignored for that long. A node spends up to 1% of its heap on the ids of posts, and
a copy that is later than all of those acts again. A caller that repeats a post by itself must give the id.

**Tests.** `MarksTest.aLateCopyOfAReleaseWithAKeyLeavesTheHoldersNextClaim`, `GrowthTest.aReleaseKeepsItsKeyHoweverFullTheTableIs`,
`BalancerTest.aLateCopyOfAPostUndoesNothingThatCameAfterIt`, `DrainTest.aLateCopyOfADrainDoesNothingEvenUnderAnotherLeader`
and `.ci/extra.d/balancers`.
