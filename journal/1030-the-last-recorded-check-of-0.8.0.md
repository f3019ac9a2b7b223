# The last recorded check of 0.8.0

An independent test, run by a model, ran on real processes of 94c87671. It found no lost write and no wrong answer, and [one way for a late result to be called fresh](bugs/bug-late-a-waking-standby-hangs-up-unread.md), which is fixed.
