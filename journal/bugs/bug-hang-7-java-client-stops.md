# hang-7: one caller's mistake stops the Java client's other work

**Found by** the independent test of the clients, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| After one `Error` from a callback, writes got no outcome, watches stayed stale, and changes were told twice. | Only `RuntimeException` and `AssertionError` were caught. | Every `Throwable` is caught and logged. |
| A query with 510,000 ids gave no `onError`, and kept 200 others stale. | The gateway ends the stream for such a message, and the client sent it again for ever. | `Inputs` counts its entries, and it gets `onError` unsent. |
| One release in a list made 3,000 fixes of a van go one by one, until they were refused. | The flag for a keyless mark belonged to the whole call. | Each write has its own `Precedence`: see [wrong-6](bug-wrong-6-retries-out-of-order.md). |

**Cost.** None.

**Tests.** `BadCallerTest`, and `OrderTest.anObjectsReportsShareARequestThoughTheCallHasARelease`.
