# Gateways overlooked each other's use for over a second after their link broke

Found by an earlier independent test, run by a model, as other-22.

**How it showed.** For 1.25 s, each of the two could use a space's whole rate and its free places for queries.

**Cause.** Only the receiver noticed the silence, by missing a message that comes once a second. Only then did the news go by way of the leader.

**Fix.** News that counts towards a limit now gets a receipt. Without one after 100 ms, the sender turns to the leader by itself. It does not if over a quarter of the receipts are missing, since gateways are then busy, and the leader would be too. The slower way covers that case, and gateways of 0.8.0.

**Rejected.** To send all news both ways would give the leader 4,000 messages a second among 15 gateways.

**Cost.** One small answer for each such message, of which a gateway sends another at most 20 a second, and only for spaces with limits. The writes of those 100 ms stay uncounted at the other end.

**Test.** `SpaceLimitsTest.theLimitsHoldJustAfterALinkHasBroken`.
