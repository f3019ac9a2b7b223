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
