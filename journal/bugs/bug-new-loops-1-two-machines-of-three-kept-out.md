# loops-1: two quick kills of two single nodes still left one machine with everything

**Found by** an independent try of the fix of [seats-1](bug-new-seats-1-rolling-restarts.md), run by a model. That fix left it.

**How it showed.** Five nodes were on three machines as 3, 1 and 1. Both single nodes were killed twice within 8 s, and were removed as they returned. The large machine was then lost, and all data with it.

**Cause.** The rule for crash loops was made for two machines, where one of them cannot be outlived anyway. It also let a cluster on three go on with one.

**Fix.** Where members with copies are on three machines or more, nobody is kept out for looping if that would leave only one.

**Cost.** If all nodes of all machines but one keep restarting, writes wait for as long as that lasts. Stop them, and the rest goes on after 8 s if it has the votes.

**Test.** `CrashLoopsTest.twoOfThreeMachinesAreWaitedForThoughTheyLoopTogether`.
