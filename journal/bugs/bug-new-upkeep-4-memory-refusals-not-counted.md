# upkeep-4: writes that were refused for memory were in no counter

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** 26,159 of 30,000 writes were refused, and the metrics showed all as taken, so the alert for that could not fire.

**Cause.** Only requests that failed whole were counted.

**Fix.** Single rows count in `writes_failed_total` too.

**Cost.** None.

**Test.** `MemoryIT`.
