# After an outage with clocks ahead, a claim's retry applied again

**Found by** the independent test of the known leads, run by a model.

**How it showed.** All nodes lost power and started with clocks an hour ahead. Five seconds after its first attempt, the
retry of a claim that had been released claimed the car again.

**Cause.** Keys aged in snapshot time, which jumps with the wall clocks after a full outage.

**Fix.** One step ages a key by a second at most. Every copy takes every step, so all see the same gaps, and a table's
image holds them. A table counts so from its first mark or restore of format 4, since 0.4.0 may have taken earlier steps.

**Cost.** After a real outage a key outlasts its ten minutes by the outage's length. A backup's keys still age in snapshot
time until they are restored. Objects and claims still expire early: see [limit-5](bug-limit-5-what-cannot-be-known.md).

**Tests.** `MarksTest.aKeyAgesOnlyWhileTheClusterRuns` and `LedgerTest.aClaimKeepsItsFirstOutcomeWhenTheClocksAreAheadAfterAPowerCut`.
