# A voter that was far away never counted as up to date

Found by a tester of the core, run by a model.

**How it showed.** A voter 60 ms away was "not up to date yet" for as long as writes came. A learner that far never got its vote.

**Cause.** A seat was current within 8 entries of the commit, which is 64 ms under load.

**Fix.** It is current within 48, which one batch still covers.

**Cost.** None.

**Test.** `VoterChangeTest.aLearnerThatIsFarAwayGetsItsVote`.
