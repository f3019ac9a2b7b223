# other-11: heavy callers make a bystander briefly stale

**Found by** the earlier checks of heavy neighbours, and the independent test of queries, each run by a model.

**How it showed.** Beside thousands of dear queries, a small one that had to start, or to start again, waited for seconds. It was marked
stale, and never wrong.

**Cause.** One of several: a region starts its queries in the order in which they came, whatever each costs. The rest is lack of time.

**Fix, in part.** In a region, wide areas and nearest queries with a large k or many alternatives let the others go first. At a host, so do
large new watches. Large one-shot queries still queue in order with small ones. Nothing was done for what needs speed: on four shared
cores, the bystander of `many-outlines`, `streams` and `fat-tags` waited up to 0.54 s and saw up to 10 stale lines. No node ended.

**Cost.** A dear query starts later while others wait, and a wide area walks 400 leaves twice. Each settle still starts at least one.

**Test.** `BystanderTest`, and `HostMemoryTest.aSmallWatchDoesNotWaitBehindLargeOnes`. `aSmallOneShotQueryDoesNotWaitBehindLargeOnes`
shows what is left, and is expected to fail.
