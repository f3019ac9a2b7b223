# A port that had closed went on accepting writes, and dropped them unseen

Found by the independent test of slow nodes, run by a model.

**How it showed.** A starved gateway closed its port. Dozens of writes that its kernel had acknowledged were reset without a ticket, and results elsewhere were fresh without them. A clean stop of such a node did the same.

**Cause.** The listener emptied the kernel's queue and closed. But Java closes a socket that is registered with a selector only at that one's next poll, which a starved loop reached up to a second later. The kernel accepted callers meanwhile.

**Fix.** The listener leaves the selector first, then empties the whole queue, and so closes at once.

The first form of that fix lost writes itself, as a second independent test found. Its poll threw in Netty's set of ready keys whenever the loop was busy, so the listener closed without emptying the queue. The poll now bypasses that set.
Twelve clean stops of a starved node on real processes then reset no write, where two of four had.

While that cause was unknown, a guard was added: a node that takes itself out while it is over 150 ms behind with its sockets fails a ticket for every space. It may now be needless, and has no scripted test.

**Cost.** Results are stale for 10 s after a starved node has closed its port. One more poll at each close. A caller who connects between the last accept and the close is still reset, as at a node that dies. That is microseconds, unless the process is stopped just then.

**Test.** `ListenerTest.nobodyGetsInOnceItHasClosedThoughItsLoopHasNotPolledSince`, and `aBusyLoopStillTakesTheCallersWhoWaitAtItsClose`, which failed before the second fix.
