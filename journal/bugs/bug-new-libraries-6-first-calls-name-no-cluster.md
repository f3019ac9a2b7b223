# libraries-6: a new Java client's first burst fails beside a silent address

**Found by** the independent try of the fixes to the clients, run by a model. The fix of operator-7 made it worse.

**How it showed.** Of 8,000 calls at once, 37 to 99% failed, some as if the node were of another cluster.

**Cause.** `Directory` released the held calls a second after the start, even while `Identity` had not settled. They named no cluster,
so the good node refused them, and they used up the budget for repeats.

**Fix.** That timer is gone. A call is not sent until the cluster is known, or an address has denied the token. It waits under its own
timeout, and then fails with what the addresses said. Holding only through the half second of grace would not have been enough, since a
cold process can get its first answer after more than a second.

**Cost.** While all of several addresses are silent, writes and standing queries first try to connect after two seconds in place of one.

**Tests.** `UnevenGatewaysTest.aFirstBurstWaitsUntilTheClusterIsKnown` and `aCallFailsInTimeAndWithTheCauseWhileNoAddressAnswers`.
