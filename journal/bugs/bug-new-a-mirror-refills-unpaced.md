# A tag that turned common under mirrors ended or stalled its gateway

**Found by** the independent test of the core, run by a model, on real processes. It came with 5c4d3ad0f, which no release has.

**How it showed.** Sixteen scarce marks had mirrors, and then 20,000 cars with long tags got them. A gateway with a heap of 300 MB exited. With 80,000 cars it stayed stale for every space, though no further write came.

**Cause.** A source that had been filled once counted as small, and started over with all its parts at once. Each part of each source then sent 600 kB. The hosts ended the gateway's sessions for that, so the sources started over again. No change reached a mirror, so none learnt that it was too large.

**Fix.** The exception is gone. A source starts over at the pace of any area: one part shows its size, and the others follow as the credit allows.

**Cost.** A mirror that starts over takes one more round, for which its guests wait.

**Test.** `MirrorsTest.aSourceMovesAllItsPartsAtOnceAndStartsOverInTwoRounds` failed before. It replaces a test that asserted the exception. The tester's script no longer ended a node in three runs, and its second case was fresh within 2.2 s. During the burst of long tags itself, results on a crowded machine were stale for about 6 s.
