# Data that has only one place

Known before, and shown on real processes by the independent test of earlier leads, run by a model. Fixed for two machines, and open for data that is still being copied.

**How it showed.** The first node of a growing cluster is lost before its data is copied. Or, on two machines, one is lost after both committing copies were on it.

**Cause, on two machines.** A silent copy did not count as had, so the other two committed. [A later fix](bug-new-core-3-two-machines.md) widened that to a stalled disk, a long replay and a bad link.

**Fix.** No such copy is let off any more. A shard with whole copies on two machines commits on both, or waits. To keep the wait short, another ledger node of
that machine is listed at once and stores the new batches. The old copy can catch up from those if the other machine is lost before the image has come.
Behind a bad link, the other copies pass the gateway's batches on.

**Cost.** With one node on the second machine, its crash or restart stops writes for up to 8 s, where it was 0.6 s. Its long replay stops them until it ends, and its stalled disk
until the node stops, after two minutes. A disk that is only very slow makes every write as slow. Losing all nodes of one of two machines stops writes for 8 s.
A stand-in that needs over 3,000 steps for its images stops them until it has them. The views have a new field.

**What is left, and why.** A shard commits on one machine while no other has its table: in a cluster that grows, after the second machine's only copy was wiped,
and once that machine's last node has been removed, since the cluster promises to go on then. What was acknowledged before a copy began is in one place until the copy ends, whatever the rule.
Storing the later writes twice would not save them either, since what a row does depends on the table. Refusing them would stop the cluster at each join, and the shard would be lost all the same.
A shard needs two disks [as soon as its second copy is whole](bug-wrong-4-new-copy-commits-alone.md), and `status` warns until then.

Of two machines, the one with most votes cannot be lost in any case: the other has no majority for good.

**Tests.** `TwoMachinesTest`. `GrowingTest.theFirstNodeMayBeLostWhileItsDataIsCopied` is expected to fail.
