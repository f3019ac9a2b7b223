# A client's own late write escaped some of its results

**Found by** the independent test of clients and connectors, run by a model, on real processes. J1 was known from the journal. [The rule](../1150-one-rule-for-a-clients-results.md) is now one table.

| How it showed | Cause | Fix |
|---|---|---|
| Python and TypeScript were fresh without their own acknowledged write, 0.72 s after the call (J1). | They noted an outcome's snapshot only if the write had been late. | Every unnamed write's snapshot is needed from 500 ms after its call. |
| Java's `members()` and events ignored the client's own write. | Only queries passed through `OwnWrites`. | All do. |
| A Java write that waited for memory did not count for over 4 s. | It was in no queue yet. | Callers that wait are listed, and count from their call. |
| Only read: a write that was refused because its caller could not wait counted for nothing. | It never reached the writer's thread. | It counts as given up. |
| Only read: writes did not count while a callback held up that thread. | Only its tick told `OwnWrites`. | `OwnWrites` looks at the inbox itself. |
| By the table, in all clients: an answer from before a write's naming excused that write. | Only pongs were checked against namings. | Answers are too. |

Writes for which the cluster has no room had filled that memory. Past half of it they are now not retried, whether or not their request had an applied write too. Otherwise the blocked flood itself would make the space stale.

**Cost.** Such writes end as `REFUSED` sooner, and so no longer slow their caller down.

**Tests.** `OwnWritesTest`, `test_own_writes.py` and `ownWrites.test.js`. No test holds up the writer's thread.
