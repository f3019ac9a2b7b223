# Readers without a cursor were cut off, and a 204 blocked a forwarder

**Found by** the independent tests of fences and of the connectors, run by a model.

**How it showed.** After a node had been away for longer than the retention, such readers got its expired events and then 410. While a node was refilled, 1 to 2% of them broke off.
A webhook that answered 204 with `Transfer-Encoding` got its first post again and again.

**Cause.** Any copy that had the reader's next event settled where it began, though a gap followed. So did an empty copy, which knew of no events at all.
The JDK's `HttpClient` fails on a 204 that announces a body, before it shows the status.

**Fix.** The gateway says that its reader seeks the oldest event. A copy then answers with the end of its last gap that reaches into expired time, and not at all if it is over 2 s behind.
Webhooks use `HttpURLConnection`. That also sends a host with an underscore by its name. The user and password in a URL, which were dropped, are sent as Basic authentication.
A forwarder that ran through `recover` took the new cluster's refusals for an outage. It now exits at them, and its next run goes on from its place.

**Cost.** While all copies of a shard are over 2 s behind, a reader without a cursor gets 503 and must retry.

**Tests.** `EventServerTest`, `WebhookTest` and `ForwardIT.itStopsWhenAnotherClusterHasTakenThePlaceOfItsOwn`.

**The independent try** found two faults of the other HTTP client. A URL with an umlaut went out unescaped, which is fixed.
On Java 17 it takes an interim 103 for the answer, and retries for ever. That is [hang-32](bug-hang-32-early-hints.md).
