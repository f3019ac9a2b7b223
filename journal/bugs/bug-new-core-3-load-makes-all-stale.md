# core-3: a load that was not live made every subscriber stale

**Found by** the independent test of the core, run by a model.

**How it showed.** While a file's load filled one gateway's link of 300 Mbit/s, a subscriber at another was stale for 60 to 82% of the time.

**Cause.** The proof of freshness left out such writes while they waited at their gateway, but not once they were in a batch.

**Fix.** A beat says how many of its last batches hold no live write, and the proof does not wait for those. A live write behind them at the same gateway is still waited for.

**Cost.** One more field in each beat.

**Test.** `CutterTest.aLoadThatIsNotLiveMayWaitBehindWhatFillsItsLinks`.
