# Three seeds did not hold back a founder that had outlived a partner

Found by a tester of the cluster, run by a model.

**How it showed.** A first node was rolled back, notes and all, to when it had gone on alone after a partner's loss. Cut off, it served, although it had three seeds.

**Cause.** [An earlier fix](bug-new-members-6-survivor-waits-for-a-seed.md) let any survivor restart without its seeds.

**Fix.** A sole founder always waits for them.

**Cost.** If one of its seeds is gone for good, it needs new `--seeds` for a restart while it is the only voter.

**Test.** `RaftConsensusTest.aFounderThatIsRolledBackToWhenItHadOutlivedAPartnerWaitsForTheOtherSeeds`.
