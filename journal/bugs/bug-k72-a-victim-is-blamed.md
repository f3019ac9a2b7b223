# In an overload, `staleBecause` named a sender who was only waiting

Found by an earlier independent test, run by a model.

**How it showed.** Stale results and `status` named the sender of the oldest waiting write. In an overload that is anybody.

**Cause.** The leader passed on the name of the oldest ticket, whatever held it up.

**Fix.** If overdue writes wait at most nodes that have any, and come from more than one sender, the leader names none. A sender whose writes are the oldest at all of them is still named. So is that of a failed write which touches the very query.

**Cost.** None while results are fresh. In an overload of several senders, an operator must go by their rates.

**Test.** `OverloadTest.noSenderIsBlamedWhileTheWritesOfSeveralWait`.

**What stays.** A progress line has one cause, so the Java client gives the commonest on a query's stream, as its documentation says. A cause for each query would be a new feature of the protocol.
