# On two machines, one bad link or disk stopped the cluster

Found by a tester of the core, run by a model.

**How it showed.** On exactly two machines, all writes stopped while one node's disk was stalled. One broken link stopped a gateway's writes, and made everybody stale.

**Cause.** The copy that is alone on its machine is in every pair, and nothing replaced it or went round the link.

**A fix that was undone.** The first let that copy off, so that the other two committed. That [acknowledged writes on one machine](bug-limit-2-one-place.md).

**Fix.** Another ledger node of the same machine takes the stalled copy's place. Behind a bad link, the other copies pass the gateway's batches on. `status` names a stalled disk.

**Cost.** It takes about a second for a disk, and four for a link. If the machine has no other ledger node, writes wait for its disk.

**Test.** `TwoMachinesTest`.
