# A failed write for an absent object made its space stale

**Found by** the independent test of staleness, run by a model.

**How it showed.** One refused release or removal of an expired driver made a result 880 km away stale until the retry.

**Cause.** Such a write has no spot. `LateLists` took a space without spots for one without lists, and streams looked at the lists only while a spot was old.

**Fix.** A space has its spots, even none, for as long as a cut rests on one of its lists. Streams also look at the lists while the newest cut lacks an old write.

**Cost.** Streams of that space keep their queries' extents meanwhile, as for any late write.

**Test.** `LocalStalenessTest.aLateWriteForAnAbsentObjectTouchesNoPlace`, which failed before. The script's result is now never stale.
