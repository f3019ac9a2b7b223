# A port that had closed went on accepting writes, and dropped them unseen

Found by the independent test of slow nodes, run by a model.

**How it showed.** A starved gateway closed its port. Dozens of writes that its kernel had acknowledged were reset without a ticket, and results elsewhere were fresh without them. A clean stop of such a node did the same.

**Cause.** The listener emptied the kernel's queue and closed. But Java closes a socket that is registered with a selector only at that one's next poll, which a starved loop reached up to a second later. The kernel accepted callers meanwhile.

**Fix.** The listener leaves the selector first, then empties the whole queue, and so closes at once.

**Cost.** One more poll at each close. A caller who connects between the last accept and the close is still reset, as at a node that dies. That is microseconds, unless the process is stopped just then.

**Test.** `ListenerTest.nobodyGetsInOnceItHasClosedThoughItsLoopHasNotPolledSince`.
