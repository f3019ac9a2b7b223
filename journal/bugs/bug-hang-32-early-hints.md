# A webhook's 103 blocked its forwarder

**Found by** the independent try of the fix of hang-26, run by a model. 0.6.0 did not have it.

**How it showed.** A webhook that sent Early Hints before its 204 got the same post for ever. A URL with both a login and an underscore in its host was refused.

**Cause.** On Java 17, `HttpURLConnection` takes any interim status but 100 for the answer. `java.net.URI` finds no login before such a host.

**Fix.** Webhooks use Apache HttpClient, which passes over interim answers, takes a 204 that announces a body, and parses such hosts.

**Cost.** Three more jars, of about 2 MB together.

**Test.** `WebhookTest.earlyHintsArePassedOver`, which was expected to fail.

**The independent try** found that a 200 with a long head or an unusual framing now counted as failed. The limits on the head are higher, and a body that cannot be read only ends the connection.
