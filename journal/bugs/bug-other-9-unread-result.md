# other-9: a polled watch falls back to an older result

**Found by** the independent test of the clients, run by a model.

**How it showed.** In Python and TypeScript, a watch that had a result for 3 s gave none once its node was killed.

**Cause.** The result to show was made only when it was read, and a failover or `replace` hid the members that were held.

**Fix.** It is also made just before the watch loses its registration.

**Cost.** One copy of the list of members for each failover or `replace`.

**Tests.** "A result that nobody has read stays in a failover", in `test_stream.py` and `stream.test.js`.
