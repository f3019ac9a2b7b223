# A new copy committed alone

Found by the independent test of earlier leads, run by a model.

**How it showed.** One node grew to three. A new node was lost with its disk in the seconds of copying, and the first was
kept, as `status` asks. The cluster never served again, not even the data from before.

**Cause.** While the cluster was `solo`, `Quorums.of` paired every listed copy with itself, also a new and empty one. A step
could so commit a batch that only the new node had, and no copy can skip a step. Nothing recorded which copy was the first.

**Fix.** A shard now lists the copies that are `joining`: new, and never yet up to date. A copy commits alone only while it
is the shard's one whole copy, so each shard needs a pair as soon as it has a second.

Two leads of the same test had the same gap, and both showed in the simulated world:

- When a cluster on one machine gained a second, every pair needed the empty copy there. `stored` stood still, and after
  3,000 steps all writes stopped. A joining copy no longer decides the spread, while two others are whole.
- The step at which commits on one disk ended was kept by the leader alone, so the next leader dropped the warning too early.
  `solo` itself now stays set until two disks have stored a later step.

**Cost.** One more field in the sequencer's state. While it grows, a cluster needs the new node for a shard from the moment
that the shard's second copy is whole, where it used to wait for all 64. A folder of 0.4.0 that was stopped in the middle of such
a growth does not name its first copy, and commits only in pairs.

**Test.** `GrowingTest`.
