# late-2: a voter that outlived its partner waits at each restart, if that partner is no seed

**Found by** an independent try of the fix of [copies-3](bug-new-copies-3-folder-from-a-time-alone.md), run by a model. That fix caused it. Since [founding on the operator's word](../335-founding-on-the-operators-word.md), every such voter waits, by design.

**How it shows.** A is the only seed. Its partner's disk is replaced, and it returns without the role `voter`. After each restart A then waits for its operator's note.

**Cause.** A asks only its seeds and the roster's seats to vouch for its folder. Nor can a partner vouch that first heard from A before its old seat was removed.

**Not built.** The partner would have to call a node that does not lead. The fix is kept, since the bug before it lost data.

**Test.** `SecondHistoryTest.orBesideAPartnerWithoutAVoteThatIsNoSeed`, which is expected to fail.
