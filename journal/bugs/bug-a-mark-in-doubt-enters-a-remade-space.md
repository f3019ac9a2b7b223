# A mark in doubt entered a space that was made again

- **Found by** the independent test of [1260](../1260-a-mark-in-doubt.md), run by a model.
- **Showed:** a claim ended as `unknown`, and its space was deleted and made again. The next claim of that id got `conflict`, in all three clients.
- **Cause:** the repeat of the old claim had a new stamp, so it passed the guard against writes that are older than their space.
- **Fix:** the repeat is stamped with the time at which the mark's call ended, and only its deadline is new. If the space is younger than that, no copy can apply, and the refusal ends the doubt.
- **Rejected:** to look the space up before the repeat, which races with the remake. And a field in the reply for this refusal, which nodes of 0.8.0 would not set. So the clients know it by its words, those of 0.8.0 and today's.
- **Cost, by reading:** repeats no longer share a request with other writes, and in Java each has its own. A live repeat counts as late from its stamp, as the mark is.
- **Tests:** `OrderTest.aMarkInDoubtStaysOutOfASpaceThatWasMadeAgain`, and the like in `test_failures.py` and `failures.test.js`.
