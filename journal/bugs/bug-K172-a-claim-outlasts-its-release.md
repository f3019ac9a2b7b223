# K172: a claim outlasted its release

**Found by** the independent test of clients, run by a model, from reading.

**How it showed.** A proxy held a claim's bytes and dropped its caller. The claim ended as `unknown`, its release as `applied`, and then the claim applied for ten minutes.

**Cause.** A client freed an object as soon as it gave its write up.

**Fix.** `Doubts`, in each client, keeps such marks. [1260](../1260-a-mark-in-doubt.md) has the rule, the options and what is left.

**Cost.** For 90 s after an unknown mark, its object's next mark or removal takes one more round trip, or waits 3 s. Reports pay one look at an empty map.

**Tests.** The one below, `OrderTest.aMarkWithAnUntilIsWaitedOutAndNotRepeated`, and their twins in Python and TypeScript. They replace two expected failures, which demanded one remedy: a wait for the deadline.

## The rest of it

**How it showed.** The held claim still applied after the object's next report, on real nodes and in all three clients. By reading, it could also follow the next mark if an attempt between them had found no memory.

**Cause.** Reports did not ask for doubts, and a refusal for room ended one.

**Fix.** Every write waits. A mark without room is waited out by its deadlines: see [1340](../1340-no-write-overtakes-a-mark.md). The refusal for a remade space is now known by the field `olderThanSpace`, and not by its words.

**Cost.** A claim that its caller has given up now applies, if it still can, before the next report from the same client. That report takes a round trip more, or waits up to 7 s. While any mark is in doubt, each write costs one look into a map.
Behind a proxy every refusal reads `unknown`, so there a mark without room holds its object for about 7 s. A node of 0.8.0 lacks the new field, so at one of those a doubt outlives its space by up to 90 s, and that id's writes are refused.

**What is not ordered.** A renewal has no key, so no repeat stops its copies. A late one revives and shortens nothing.

**Tests.** `OrderTest.noWriteLeavesUntilTheUnknownMarkBeforeItHasAnOutcome`, which replaces one that let a report pass, `ifItThenFindsNoRoomTheNextWaitsUntilNoCopyIsValid`, and their twins.
