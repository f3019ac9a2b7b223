# votes-1: on two machines, a node that kept restarting stopped all writes

**Found by** an independent try of [the fix for two machines](bug-limit-2-one-place.md), run by a model. That fix caused it.

**How it showed.** The only node of the second machine had a full disk, and its supervisor restarted it every few seconds. The other two acknowledged nothing for the 60 s that were watched.

**Cause.** Every commit waited for that node, and each new process answered the leader, so it was never silent for 8 s.

**Fix.** Such a node is removed at its second restart within 30 s. It is admitted again once a process has lasted twice as long as the one before,
and at least 8 s. In the same run writes stopped for 7.9 s, and then went on through 18 exits.

**Cost.** While it is out, writes commit on one machine, as after any removal, and `status` says so. A loop whose lives last over 30 s is still waited for in each.

**Test.** `TwoMachinesTest`, in `writesGoOnWhileItsOnlyNodeKeepsRestartingAndItReturnsOnceItLasts`.
