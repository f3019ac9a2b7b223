# seats-1: two rolling restarts left all copies and votes on one machine

**Found by** an independent try of the fix of copies-1, run by a model. That fix caused it.

**How it showed.** Five nodes were on three machines as 3, 1 and 1. The two single ones were restarted in turn by SIGTERM, and again 22 s later. Both were then
removed for about 40 s, though they were well. When the large machine was lost with its disks in that time, so was all data.

**Cause.** `CrashLoops` counted a clean stop as a crash, and a node as unsteady for 8 s after its second start, even once it had caught up. Nothing asked whether writes in fact waited.

**Fix.** A process that has stored writes as a member for 8 s, or has stored some and then announced its stop, is no part of a loop.
And a member that did loop counts as steady whenever it answers and stores, so another is not removed beside it.

**Cost.** A second machine's only node that crashes every 10 to 30 s, and works in between, is no longer removed. Writes wait for each of its restarts.

**Tests.** `CrashLoopsTest.nodesThatAreRestartedInTurnTwiceStayMembers`, and the one after it.
