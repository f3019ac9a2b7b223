# libraries-3: late tags overtake a newer report

**Found by** an independent test of the fixes to the clients, run by a model. The fix of writes-3 caused it.

**How it showed.** After 200 reports that took turns to have tags, a plain `seq` 300 and then `seq` 250 with `free` left the car free.

**Cause.** In a long chain, a report with tags went ahead of the plain ones that waited, whatever its numbers.

**Fix.** In all three clients it goes ahead only if its epoch and sequence number are higher than theirs.

**Cost.** A round trip for each late report with tags in such a chain.

**Tests.** "Late tags overtake no newer report", in `OrderTest`, `test_failures.py` and `failures.test.js`.
