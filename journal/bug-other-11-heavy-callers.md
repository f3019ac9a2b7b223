# other-11: heavy callers make a bystander briefly stale

**Found by** the earlier checks of heavy neighbours, and the independent test of queries, each run by a model.

**How it showed.** Beside thousands of dear queries, a small one that had to start, or to start again, waited for seconds. It was marked
stale, and never wrong.

**Cause.** One of several: a region starts its queries in the order in which they came, whatever each costs. The rest is lack of time.

**Fix, in part.** An area that lies over more than 400 leaves lets the others go first. What a nearest query will cost is not known
before its search, so those still queue in order. Nothing was done for many large polygons at once, or for long tags.

**Cost.** A wide area starts later while others wait, and walks 400 leaves twice. Each settle still starts at least one.

**Test.** `BystanderTest.doesNotWaitForWideAreas`. `doesNotWaitForDearNearestQueries` shows what is left, and is expected to fail.
