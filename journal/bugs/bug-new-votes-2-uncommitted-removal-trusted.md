# votes-2: a restarted voter trusted a removal that was never committed

**Found by** a model's check of the tests, in one of 1,000 fresh seeds of `SafetyTest`. It was shown only in the simulation: the leader must be cut off in the moment between two messages.

**How it showed.** The leader A of three appended the removal of C, and was cut off before anybody had it. B and C went on. B's disk was then rolled back, and it restarted
within reach of A alone. The two committed a second history.

**Cause.** A restarted voter asks as many voters as the newest roster that it hears of requires, and that may be uncommitted. Two of two need share only one voter with a
majority of the three before, and that one can be the bad disk. For every other step of the roster they share two.

**Fix.** A voter tells whom its roster of two has removed, until it knows that to be committed. If only one of the two has that roster, the removed voter must answer too.

**Cost.** None against the moment before, when all three had to answer. It adds a field to the wire.

**Tests.** `RareOrdersTest.aRestartedVoterOfTwoHearsTheThirdWhoseRemovalWasNeverCommitted`, and the one after it.
