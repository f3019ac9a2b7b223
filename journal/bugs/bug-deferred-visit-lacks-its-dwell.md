# A visit that was recorded late lacked its dwell

**Found by** the independent test of the core, run by a model, as a lead from reading.

**How it showed.** Marks of 400 cars expired under 200 fences. Of 80,000 visits of 2 s, 66,600 had no `dwell` after 1 s.

**Cause.** The wait counted from the visit's place in the order of arrival, which is the step that judged it.

**Fix.** A visit that is judged late counts from its `entered`, as one on a new channel does. It costs nothing.

**Test.** `BoundedStepsTest.aVisitThatIsRecordedLaterGetsItsDwell` failed without the fix.
