# A node that always answered late was awaited for ever

An independent test, run by a model, saw a node 0.7 s away stay silent, and yet a member, for 45 s.

**How it showed.** In a scripted test, its shards stayed at two up-to-date copies for as long as its links were slow.

**Cause.** A member is silent if its newest answer is to a poll from over 600 ms ago, and lost at 8 s. A silent node's copies wait for its return or its removal. With a round trip between the two, neither came.

**Fix.** A member that has been overdue for 8 s without a break, and is still heard, counts as slow. Its vote and regions then move, and so do its copies unless they keep up.

**Cost.** None for other nodes. A new leader calls it silent for 8 s again.

**Test.** `WithdrawalTest.oneThatAnswersTooLateToCountIsNotAwaitedForEver`. It was not run on real processes.
