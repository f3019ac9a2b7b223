# gates-1: first writes at idle nodes that stand by made all results stale

**Found by** an independent try of [the fix of guards-2](bug-new-guards-2-others-hide-refusals.md), run by a model. That fix caused it.

**How it showed.** In a healthy cluster of 28, each of 20 idle nodes that stand by refused one first write, as it may. Over half of a bystander's progress lines were stale.

**Cause.** Late bursts were counted for the whole gateway, so three healthy nodes looked like one slow link.

**Fix.** They are counted for each passing node. Its links' ids share their first half, so the count outlasts a reconnect.
In one real run 25 of 333 lines were then stale, with 28 nodes on four cores, and the case of guards-2 was still marked.

**Cost.** None.

**Test.** `ReadinessTest.oneRefusalAtEachOfManyNodesThatStandByMakesNothingStale`.
