# On two machines, one slow copy stopped the cluster

Found by testers of the core and of the operator's tools, run by models.

**How it showed.** On exactly two machines, all writes stopped while one node's disk was stalled, while it read its disk after a restart, or
once it had fetched images for 3,000 steps. One broken link stopped a gateway's writes, and made everybody stale. A join of the second machine
showed the same, and was [fixed with another bug](bug-wrong-4-new-copy-commits-alone.md).

**Cause.** A commit took copies on two machines unless a node was silent. So the copy that is alone on its machine was in every pair, and nothing else let it off.

**Fix.** `Excuses` treats that copy like a silent one while it cannot take part, if the other two can. `status` names a stalled disk, and says that shards commit on one machine.

**Cost.** Meanwhile the loss of the other machine loses writes, as it did while the node was silent. A copy that needs an image had no such protection anyway. It takes about
a second until a stalled disk is excused, and four for a link.

**Test.** `TwoMachinesTest`.
