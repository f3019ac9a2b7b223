# A test of the cuts passed by its seed

**Found by** a full run of the tests, on a commit that changed nothing about rounds.

**How it showed.** `CutterTest.aBusyClusterCutsOnceARoundAndWaitsForNothingButItsDisks`, with syncs of 9 ms, saw an ack of 33 ms against its bound of 30.
The code of 0.4.0 does that under 5 of 40 seeds of the world, and this code under 7. So any change that shifts the random numbers could fail it.

**Cause.** The test was wrong. What is ready may wait one round for what is not, and its bound left that out. With a disk slower than a round, that happened in one or two of 250 rounds.

**Fix.** The old bound still holds for every cut where the disk is quicker than a round. Where it is slower, one cut may pass it, by one round at most. It runs on twelve seeds, and on the one that 0.4.0 used no cut may pass it.
