# seats-1: two rolling restarts leave all copies and votes on one machine

**Found by** an independent try of the fix of copies-1, run by a model. That fix caused it. **It is still open, and can lose data.**

**How it shows.** Five nodes are on three machines as 3, 1 and 1. The two single ones are restarted in turn by SIGTERM, and again 22 s later. Both are then
removed for about 40 s, though they are well. If the large machine is lost with its disks in that time, so is all data.

**Cause.** `CrashLoops` counts a clean stop as a crash, and a node as unsteady for 8 s after its second start, even once it has caught up. Nothing asks whether writes in fact wait.

**Not tried yet.** Keep a node out only while writes wait for it, or undo that fix, whose bug only stopped writes.

**Test.** `CrashLoopsTest.nodesThatAreRestartedInTurnTwiceStayMembers`, which is expected to fail.
