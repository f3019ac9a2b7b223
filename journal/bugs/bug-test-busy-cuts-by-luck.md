# A test of the cuts passed by its seed

**Found by** a full run of the tests, on a commit that changed nothing about rounds.

**How it showed.** `CutterTest.aBusyClusterCutsOnceARoundAndWaitsForNothingButItsDisks`, with syncs of 9 ms, saw an ack of 33 ms against its bound of 30.
The code of 0.4.0 does that under 5 of 40 seeds of the world, and this code under 7. So any change that shifts the random numbers could fail it.

**Cause.** The test was wrong. A disk that is slower than a round may begin a sync between two batches of one round. The first then waits for the other, and the bound left that out.

**What failed.** To allow one late cut, and none on the seed of 0.4.0, still took luck: of 260 runs with slow disks, 30 had one and one had two.

**Fix.** With a slow disk, the test has a round's batches reach the ledger together. The bound of 0.4.0 then holds for every ack, on twelve seeds, and it held in all of 260 runs.
It fails if the cutter waits out each round. A second test leaves the batches to chance: fewer than five cuts may be late, by one round at most.
A third is the test of 0.4.0 as it was, with its seed and nothing held together, since the first two would let that run have late cuts.
