# `/settledz` was 200 with every copy out of date

Found by the independent test of storage, run by a model.

**How it showed.** On a quiet cluster, a node that was away for 3 to 5 s was called settled while all its copies still needed images.

**Cause.** A copy counted as up to date within 50 steps, which is 5 s when idle. Peers keep only 2 s, and the copy was called stuck only after 400 ms.

**Fix.** A copy does not say how far it is behind while nobody keeps its next step, and so does not count as up to date.

**Cost.** None.

**Test.** `CatchingUpTest.aCopyThatNeedsAnImageIsNeverCalledCaughtUp`.
