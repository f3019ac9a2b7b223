# senders-3: a change of leader made results fresh for a moment

**Found by** an independent try of the fixes to the clients, run by a model.

**How it showed.** With `ingest` up to 80 s behind, each election gave one or two fresh progress lines.

**Cause.** A new leader has heard from no gateway, so its first cuts said that none had a sender behind, or kept refusing.

**Fix.** For half a second its cuts say that it is new, and a gateway whose results were stale for those reasons keeps them so.

**Cost.** Such staleness can last half a second longer if it ends during an election.

**Test.** `SenderBehindTest.aNewLeaderCallsNothingFreshUntilTheSenderHasCaughtUp`.
