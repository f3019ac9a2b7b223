# K196: the repeat of a mark in doubt made its space stale

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** A claim ended as `unknown` in an outage. Its release, 15 s after that, made a query on another continent stale for 10.5 s, in all three clients.

**Cause.** [The repeat has an old stamp](bug-a-mark-in-doubt-enters-a-remade-space.md). A gateway takes a live write with an old stamp for a sign of a slow way, on which any write may be missing.

**Fix.** A repeat is not live. The write that waits for it counts in its client, as before. In gRPC only a whole call could say so, so a request has the new field `not_live`, for nodes that say that they read it.

**Rejected.** A true stamp, and the old time in a header of its own. A node of 0.8.0 would ignore that, and let the claim into the remade space.

**Cost.** In an overload a repeat waits behind live writes. The Java client still has the bug at a node of 0.8.0.

**Tests.** `OrderTest.aRepeatIsNotLiveSinceItsStampIsOld`, `IntakeTest.oneRequestOfALiveStreamCanBeALoad`, and the tests of a remade space in Python and TypeScript.
