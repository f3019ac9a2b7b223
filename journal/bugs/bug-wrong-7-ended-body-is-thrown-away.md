# wrong-7 came back: the rest of an ended body was thrown away, and results were fresh

**Found by** a developer, a model, who ran the scripts of 0.4.0's bugs again. In one, a streaming sender was left waiting for a hang-up.

**How it showed.** A bridge streamed reports in one chunked request, and never retried. One burst passed its space's rate, so the node ended the response 10 s later.
The bridge went on sending. None of that applied, and after 10 s more results were fresh, up to 47 s behind. A sender that reads only once it has sent all would never have noticed.

**Cause.** The node read the rest of the body in order to keep the connection, but only the first discarded part left a ticket. The same went for a body that got a 503 or had too many bad lines.

**Fix.** Discarded parts leave a new ticket each second. The node also hangs up on a live body without a length, 10 s after the first.
A first attempt waited for a second ticket, and so never hung up on a sender that awaits each reply.
On a real node no fresh result lacked a report, and the bridge reconnected and caught up.

**Cost.** Such a sender's space is stale until it has reconnected. One that ends such a body by itself loses its connection too, if a part was discarded.

**Test.** `UnhandedWritesTest.inAnEndlessBodyThatGoesOnAfterItsLastLineUntilTheNodeHangsUp`, which fails without the fix.

**The independent try,** run by a model, found two gaps.

- The hang-up waited for the response to leave, which it never does if the sender reads nothing. The node now also hangs up after ten seconds with discarded parts (`theNodeHangsUpOnSuchABodyThoughItsRepliesAreUnread`).
- nginx discards the rest by itself for 30 s, so the node saw none of it and results turned fresh. The recipe now has `lingering_time 5s`. That was checked only on real processes.
