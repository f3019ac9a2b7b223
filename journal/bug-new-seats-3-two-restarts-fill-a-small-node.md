# seats-3: two clean restarts of a large node fill a small one for good

**Found by** an independent try of the fix that lets small nodes stand in, run by a model. That fix caused it. **It is still open.**

**How it shows.** A large node is restarted by SIGTERM twice in 15 s. A small node that was at 94% gets all its copies, and every new id is refused from then on.

**Cause.** As in [seats-1](bug-new-seats-1-rolling-restarts.md), a node is given up for 8 s after its second start, even if it commits. And copies never leave a node for being too full. No fix was tried.

**Test.** None of its own yet.
