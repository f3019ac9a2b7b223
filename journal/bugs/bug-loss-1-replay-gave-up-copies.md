# A replay gave up its copies, and their log was deleted

**Found by** the independent tests of the ledger and of strain, both run by a model. The young cluster's case had been suspected from reading.

**How it showed.** Each of three ledger nodes missed a batch for 3 s during a burst, and caught up. After a clean restart of all, 36 shards did not serve, and `recover` lost acknowledged writes.
In a cluster whose third node had crashed at the founding, the other two ran out of heap at every start.

**Cause.** The replay took the log in the order of arrival, and held every batch that it could not apply yet. A late batch lies behind all that came meanwhile.
At an eighth of the heap the replay stranded the waiting copies, trusting that two others had stored the step, although this copy's own report was one of the two. A stranded copy held no log, so the log then went.
While the cluster still kept its first step, the replay dropped nothing, in case the log founded a copy further on.

**Fix.** A first pass finds the founded copies, and notes which stretch of the log has which runs of steps and batches. A second pass reads step by step. It has no limit to exceed, and strands nothing for room.
If a copy really lacks a batch, the later ones count as parked, and are read back from its own log once a peer has filled the gap.
An index entry for each batch would have been simpler, but a light load leaves a long log of tiny batches.

Three more places broke the same rule, that what was reported as stored comes back:

- A copy that was stranded while running lost the steps since its checkpoint. It gets a checkpoint like any other, and holds the log and the catalog's editions until then.
  To hold the log until its image has come would fill the disk whenever images are slow.
- In a young cluster, a new copy could start from steps that were still in memory, but trimmed from the log. The first trim drops the first step, so such a copy takes an image.
- By reading, `Parking` forgot a batch of its own log if peers were reading many at that moment, or if it had read only one of the batch's parts. This has no test of its own.

**Cost.** A start reads its log twice, which was not timed. No format changed. A log that 0.6.0 has already deleted is gone.

**Tests.** `ReplayTest` replays late, shuffled and young logs. In `RestartAfterBurstsTest`, simulated nodes on small heaps lag in turn and lose power together, and each disk must bring back every step that its node reported.
`LateFoundingTest` has the new copy. Each failed before its fix. The three scripts that showed the bug pass on real processes.
