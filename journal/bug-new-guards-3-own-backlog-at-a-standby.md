# guards-3: a sender's own backlog at a node that stands by makes results stale

**Found by** the independent try of the fixes to the port, run by a model. **It is open, shows by chance, and has no test yet.**

**How it showed.** A sender stopped reading its replies until its sends blocked. When it read on, all results were stale for 2 to 8 s, in some runs with a narrow link.

**Cause,** by reading. Its waiting writes count as late at the passing node, and since [wrong-7](bug-wrong-7-standby-refuses.md) those refusals make results stale.
