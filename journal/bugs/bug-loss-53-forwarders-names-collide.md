# Two forwarders shared a cursor

**Found by** the independent test of clients and connectors, run by a model, on real processes.

**How it showed.** Forwarders to `/hooks/an` and `/hooks/c0` got one default name. The second delivered none of ten events, and exited with 0.

**Cause.** The name ended in `String.hashCode` of the channel and the URL.

**Fix.** It ends in 64 bits of SHA-256 over the target's parts, each with its length (`DefaultName`). A certificate given as text, or an OAuth client id, now also tells Kafka logins apart.
A place under the former name is saved under the new one, and then retired. So one forwarder inherits it, and another target of that former name begins with the oldest event.

**Rejected.** Falling back to the former name whenever it is stored would keep the collision for good. Never inheriting would repeat up to a day of events for everybody. A hash of the target inside the version would keep the names, but hides a second meaning in a public field.

**What is left.** The old record does not say whose it is. So a first start watches it for 3 s, and leaves it alone if another process still saves it.
A new target that collides with it, and first starts while the owner is stopped or stuck and not yet upgraded, still inherits the place and skips the earlier events. The owner then repeats its own. The log names each such move.
No rule can tell those two apart: the record is the same, and each target's command gives its name. To be safe, every forwarder without `--name` would have to lose its place or refuse to start.

**Cost.** Default names change once, in `status` and the metrics too. A forwarder that is rolled back to 0.8.0 begins with the oldest event. So does one that first starts while its own earlier process still runs.

**Tests.** `ForwardIT.soDoTwoAddressesWithOneHashCode`, `aPlaceThatAnEarlierReleaseHasSavedGoesToOneForwarder` and `aNewTargetLeavesThatPlaceToItsOwnerWhoStillRuns`. `orWhoIsStopped` is expected to fail.
