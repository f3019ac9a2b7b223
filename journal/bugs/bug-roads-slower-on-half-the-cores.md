# Queries by road were later than on 0.8.0

- **Found by** three pairs of `roads` against 0.8.0 at the full load, run by a model. It was never released.
- **How it showed:** a typical result came after 60 to 93 ms, against 36 to 50, on the same cores.
- **Cause:** beside a ledger, a host kept to half of its node's cores, however long it needed more.
- **Fix:** `Crew` may use twice as many threads as it has lately used cores. [Entry 1350](../1350-threads-for-lasting-work.md) has the runs, the other options and the gap that remains.
- **Cost:** about one more core in twenty under `roads`. On a machine that is short of cores, that load may be staler than with the half.
- **Test:** `CrewTest.lastingWorkGetsMoreThreadsThanThatAndABurstDoesNot` fails without the fix.
