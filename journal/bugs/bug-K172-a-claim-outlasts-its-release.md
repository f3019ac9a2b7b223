# K172: a claim outlasted its release

**Found by** the independent test of clients, run by a model, from reading.

**How it showed.** A proxy held a claim's bytes and dropped its caller. The claim ended as `unknown`, its release as `applied`, and then the claim applied for ten minutes.

**Cause.** A client freed an object as soon as it gave its write up.

**Fix.** `Doubts`, in each client, keeps such marks. [1260](../1260-a-mark-in-doubt.md) has the rule, the options and what is left.

**Cost.** For 90 s after an unknown mark, its object's next mark or removal takes one more round trip, or waits 3 s. Reports pay one look at an empty map.

**Tests.** `OrderTest.noMarkOrRemovalLeavesUntilTheUnknownMarkBeforeItHasAnOutcome`, `aMarkWithAnUntilIsWaitedOutAndNotRepeated`, and their twins in Python and TypeScript. They replace two expected failures, which demanded one remedy: a wait for the deadline.
