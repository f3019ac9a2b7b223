# copies-4: a partner that was stopped long ago vouched for an old folder

**Found by** a reading of [the fix of copies-3](bug-new-copies-3-folder-from-a-time-alone.md), by a model, and by an independent try of it (late-1). That fix left it.

**How it showed.** A outlived its partner B, which came back without the role `voter` and was later stopped. The cluster grew by C and D. After a power cut,
A started on its folder from when B stopped, beside B and before the others. They served old data and took writes.

**Cause.** B's word shows only that the two folders are of one time. The note that keeps a sole founder from leading from an old folder was written by no other voter.

**Fix.** Each of two voters writes that note too. Whoever was alone grows through two.

**What is left.** If A's whole machine is rolled back with its notes, the two have all that they would have had after a plain power cut at that time, when they must serve. That is limit-1.

**Cost.** One small file on each node of a cluster with two voters.

**Test.** `SecondHistoryTest.norBesideAPartnerWithoutAVoteThatWasStoppedAtThatTime`.
