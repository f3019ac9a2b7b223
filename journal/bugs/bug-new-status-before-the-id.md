# A new cluster gave a status before it had its id

Found in the simulation's log.

**How it showed.** A Java client that asked in the first moments of a founding settled on the cluster `0`. No node took its calls until most of its addresses had named the real id.

**Cause.** The leader answered as soon as it had a majority and the time, a cut before the id is committed.

**Fix.** It answers once it has the id. The node asks again meanwhile.

**Cost.** None.

**Test.** `StatusTest.noStatusIsGivenBeforeTheClusterHasItsId`.
