# `verify` excuses a release of the Java client that applies twice

**Found by** reading, by a model, after the fix of wrong-8.

**How it showed.** Only in a planted history: a mark that was gone before the snapshot of its release passed. No real run was misjudged, as far as is known.

**Cause.** The client now adds a key to each release, but the history has the write without it, so the oracle still allowed several attempts to apply.

**Fix.** It allows that only for renewals.

**Cost.** None.

**Test.** `VerdictTest`, "the client's release shows before the snapshot that it was told".
