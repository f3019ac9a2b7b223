# Queries by id went round the copies while some were empty

Suspected from reading by a tester, run by a model, and shown in the simulated world.

**How it showed.** While a lost node's copies were being remade, a few short pauses of other nodes left queries by id without an answer.

**Cause.** A gateway that leaves a late node turns to each shard's next copy, which may be a new one that waits for its image. That holds up the whole session at its node,
so all its shards turn again, and some land on other empty copies.

**Fix.** The views say which copies are new, and the gateway leaves them out.

**Cost.** A view also changes when a copy becomes whole.

**Test.** `GrowingTest.queriesByIdKeepOffTheCopiesThatAreStillEmpty`.
