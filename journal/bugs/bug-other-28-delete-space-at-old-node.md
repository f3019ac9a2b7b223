# other-28: the Python and TypeScript clients could not delete a space at a node of 0.6.0

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** `delete_space` got 400. It takes clients that were upgraded before the nodes, or nodes that went back.

**Cause.** Since the fix of loss-4 a delete names the space's `made`, and 0.6.0 rejects unknown URL parameters.

**Fix.** On just that rejection, the clients repeat the delete without the parameter. Sending it only at level 6 was rejected, since new nodes check it at level 5 too, and it guards data there.

**Cost.** At an old node the delete is as unguarded as it was in 0.6.0.

**Tests.** `test_spaces.py` and `spaces.test.js`.
