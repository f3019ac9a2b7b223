# guards-3: a sender's own backlog at a node that stands by made results stale

**Found by** the independent try of the fixes to the port, run by a model.

**How it showed.** A sender stopped reading its replies until its sends blocked. When it read on, all results were stale for 2 to 8 s, in some runs with a narrow link.

**Cause.** The gateway blamed the sender only for what had waited in its own socket. Once that had run empty, the rest of the same backlog
counted as late at the passing node, and since [wrong-7](bug-wrong-7-standby-refuses.md) those refusals make results stale.

**Fix.** Late bytes whose stamp is from before the gateway last passed their connection over belong to that backlog. On real nodes,
three runs had no stale line and no refusal that blamed the passing node. One run without the fix had 51 and 11,665.

**Cost.** None that was seen.

**Test.** `PassedBacklogTest`.
