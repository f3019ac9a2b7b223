# libraries-2: a call that waited for its turn gets no retry

**Found by** an independent test of the fixes to the clients, run by a model. The fix of clients-4 left it.

**How it showed.** In a burst that took over 10 s, one killed node ended 100 Python or TypeScript calls as unknown, with no failover.

**Cause.** `retry_for` counted from the call, so the wait for a turn used it up.

**Fix.** It counts from the first failure.

**Cost.** In an outage a call ends later, by the time that its first attempt took.

**Tests.** "The first attempt and its wait do not use up the retries", in `test_failures.py` and `failures.test.js`.
