# clients-2: the Java client leaves each gateway that delivers a large result

**Found by** a second independent test of the clients, run by a model.

**How it showed.** An area of 100,000 objects never came over 20 Mbit/s. The client left a gateway 58 to 149 times.

**Cause.** Progress waits behind the result, so that stream lagged behind the idle one, and was ended.

**Fix.** A stream counts as delivering for 600 ms after a piece of a whole result, or after bytes of a message that has been
arriving for 50 ms. While it does, only its queries with small results flee.

**Cost.** If a gateway is lost while it delivers, its large and unanswered queries move after 600 ms in place of 90.

**Test.** `StandingQueryTest.aGatewayThatLagsBehindALargeResultIsNotLeft`.
