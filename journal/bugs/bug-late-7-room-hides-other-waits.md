# A refusal for room hid other waits in the clients

**Found by** the independent test of the clients' fixes, run by a model, on real processes and with no fault.

**How it showed.** One call had a new id past `maxIds`, and fixes of a known car that the space's rate refused. Results were fresh without fixes that had been tried seconds before.

**Cause.** A reply has one `retryAfterMs`, the longest of its failures. All three clients take 1,000 for a lack of room, which makes nothing stale, so they stopped counting the known car too.

**Fix.** A node asks for that wait only if every failed write of the reply lacks room, or follows one that does. The next attempt has only those, and is then left out.

**Cost.** A write without room is retried sooner, and counts as waiting, while others in its request fail.

**Test.** `WritesToASpaceTest.aReplyAsksForTheWaitForRoomOnlyIfNothingElseHasFailed`.
