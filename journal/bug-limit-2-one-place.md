# Data that has only one place

Known before, and shown on real processes by the independent test of earlier leads, run by a model. Narrowed, and still open.

**How it shows.** The first node of a growing cluster is lost before its data is copied. Or, on two machines, one is lost after both committing copies were on it.

**Narrowed.** A shard needs two disks [as soon as its second copy is whole](bug-wrong-4-new-copy-commits-alone.md), and the warning lasts until they have stored everything.

**Why the first cannot be fixed.** What a cluster of one has acknowledged is on one disk, and copying it takes time. No rule about later writes brings it back.

**The second is a choice.** While the other machine's copy is silent, a write either waits or has one machine. A silent copy cannot be told from a crashed one,
and a cluster must go on after the crash of any one node. With two machines the two promises exclude each other, unless the other machine has a spare node; to move the
copy there at each silence of 0.6 s was not tried. Three machines have both. `status` says when shards commit on one machine.

**Tests.** `GrowingTest.theFirstNodeMayBeLostWhileItsDataIsCopied` and `LimitsTest`, both expected to fail.
