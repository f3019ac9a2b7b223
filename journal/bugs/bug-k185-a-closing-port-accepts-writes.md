# A port that had closed went on accepting writes, and dropped them unseen

Found by the independent test of slow nodes, run by a model.

**How it showed.** A starved gateway closed its port. Dozens of writes that its kernel had acknowledged were reset without a ticket, and results elsewhere were fresh without them. A clean stop of such a node did the same.

**Cause.** The listener emptied the kernel's queue and closed. But Java closes a socket that is registered with a selector only at that one's next poll, which a starved loop reached up to a second later. The kernel accepted callers meanwhile.

**Fix.** The listener leaves the selector first, then empties the whole queue, and so closes at once.

That did not suffice: the script still lost 27 writes in one close of two, by a way that was not found. Connections that are set up after the hang-up are the likeliest.
So a node that takes itself out while it is over 150 ms behind with its sockets also fails a ticket for every space. **A clean stop of such a node has no such guard, and is still open.** Neither has a scripted test, since the way of the loss is not known. With the guard, six closes on real processes hid no write.

**Cost.** Results are stale for 10 s after a starved node has closed its port. One more poll at each close. A caller who connects between the last accept and the close is still reset, as at a node that dies. That is microseconds, unless the process is stopped just then.

**Test.** `ListenerTest.nobodyGetsInOnceItHasClosedThoughItsLoopHasNotPolledSince`.
