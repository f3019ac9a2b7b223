# copies-1: a crash loop stopped all writes if the second machine had another node

**Found by** an independent try of [the fix for crash loops](bug-new-votes-1-crash-loop-on-the-second-machine.md), run by a model.

**How it showed.** Five nodes were on two machines, as 3 and 2. The smaller machine's disk filled and its nodes kept restarting, or one did and the other was drained. No write was acknowledged in 60 s.

**Cause.** Any other member on that machine counted as a stand-in, even one that looped too, was drained or had no memory for the copies.
The new test showed a second cause: two voters that restart together can end the leader's term, and the count of restarts ended with it.

**Fix.** A looping node is kept out when the steady members are a majority, two of them can commit on one machine, and those elsewhere have no room for a copy of every shard.
A neighbour that has restarted twice is steady again once it has read its disk and run for 8 s. A node keeps its count of restarts from one term that it leads to the next.

**Cost.** Writes commit on one machine while the nodes are out, and `status` says so. Another leader counts anew, so writes then wait for two more restarts.

**Test.** `CrashLoopsTest`.
