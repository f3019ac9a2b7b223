# Python: a cancelled claim applied after its release

- **Found by** the independent test of [1260](../1260-a-mark-in-doubt.md), run by a model.
- **Showed:** a claim shared a request with another call, and was cancelled. A proxy delivered its last attempt after the release.
- **Cause:** the release waited six seconds, as if the claim's deadline had passed. But a request waits for its deadline only if all its calls are cancelled.
- **Fix:** the six seconds count from the deadline of the last attempt. The other clients cannot withdraw a write.
- **Cost:** such a release waits for that deadline, which can be over a minute away after many failed attempts.
- **Test:** `test_a_withdrawn_mark_that_shared_a_request_is_waited_out_until_its_deadline`.
