# ports-4: at a node that stands by, an orderly TLS close took 10 s

**Found by** an independent try of a fix for [other-7](bug-other-7-batches-readers-and-half-closes.md), run by a model. That fix caused it.

**How it showed.** A caller that had read every reply, and then awaited the node's closing alert, waited 9.6 to 9.8 s in four tries of four.

**Cause.** The node followed the requests that it passed on, but not their replies, so it held the caller's alert until 10 s of silence.

**Fix.** That fix was undone, with its code. The cost is that other-7 is open again at such a node. This bug has no test of its own, and `HalfCloseTest` shows other-7.
