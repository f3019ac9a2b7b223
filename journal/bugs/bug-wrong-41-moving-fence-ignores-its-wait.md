# wrong-41: a fence that moved ignored `leaveAfterSeconds`

**Found by** the independent test of users' reports, run by a model.

**How it showed.** A circle followed a lorry. Its escort reported just after each move, and got ten enters and nine leaves.

**Cause.** Only a report began a wait. An edition that no longer held a visitor ended the visit at once.

**Fix.** From level 7, such an edition begins the same wait, from the served time at which it came. The leave has the reason `fence`, and the time of that change. A deletion, or a filter that no longer matches, still ends a visit at once.

Objects meet editions lazily, which has two consequences:

- One that meets a move away and a move back together has had no timer in between. So `Judge` compares the editions' own times.
- The grid gives only editions near the object, but a waiting visit depends on all later ones. The first version added those for the fences that the object was visiting. With 100 seeds of `RandomFencesTest`, several failed: a visit can begin, be left behind and be deleted within one turn. It now follows each candidate that has a wait.

**A wrong guess.** Other seeds among those 100 differed from the oracle by one step, one of them at level 6. A short step's scan stops after 16 events, as it may. With that bound lifted for the trial, all 100 matched at both levels.

**Cost.** Shrinking a fence that has a wait now delays the leaves by that wait.

**Test.** `MovingFencesTest`, of whose ten cases seven fail without the fix.

## A silent object that met two changes late

**Found by** the independent test of restores and fences, run by a model. It compared a table of 500 objects, whose scan is always behind, with the oracle. `RandomFencesTest` does that only without waits or expiries.

**How it showed.** An object fell silent in a new fence, and its wait ran out before the scan came to it. A second change then treated it as a member. It got a further visit on a new channel, stayed for a longer wait, or left with the reason `fence`.

**Cause.** Between two editions, `Judge` ended only the waits of objects that were outside.

**Fix.** From level 7 it ends every visit that was over by then, also before a deletion. Before, 887 pairs of an object and a fence differed in their kinds or reasons among 508,000 events, and now none.

**Test.** `MovingFencesTest.oneThatFellSilentBetweenTwoChangesLeftThenThoughItMeetsThemLate`.
