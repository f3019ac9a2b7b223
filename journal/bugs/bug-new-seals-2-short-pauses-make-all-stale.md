# seals-2: a gateway that paused briefly every few seconds made all results stale

**Found by** an independent try of the fix of [heart-1](bug-new-heart-1-refused-batch-looks-fresh.md), run by a model. That fix caused it.

**How it showed.** One gateway was stopped for 0.3 s every 2.5 s. Results at another were stale for 9.5 of 20 s, though every write applied at its retry.

**Cause.** Any second failure was taken for a retry that the links could not carry.

**Fix.** That is now assumed only of a request whose batch was on its way for over 120 ms. The same pauses then made nothing stale.

**Cost.** None known.

**Test.** `NarrowLinkTest.norForWritesThatFailSinceTheirGatewayPausesAgainAndAgain`.
