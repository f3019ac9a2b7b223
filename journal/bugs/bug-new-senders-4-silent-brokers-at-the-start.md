# senders-4: results were fresh while the brokers were silent from the start of `ingest`

**Found by** an independent try of the fixes to the clients, run by a model, which read it in the code.

**How it showed.** An `ingest` that started beside a frozen broker marked nothing stale in the 20 s until it gave up.

**Cause.** It was behind only if some partition was, and it knew of none yet.

**Fix.** It is also behind if it has not got the partitions 1.5 s after its first question.

**Cost.** An `ingest` with a wrong broker's address makes results stale until it exits.

**Test.** `LagTest.isBehindWhileTheBrokersAreSilentFromItsStart`.
