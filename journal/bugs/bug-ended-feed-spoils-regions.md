# A feed that had missed its end stalled its host

**How it was found.** Seed 3100075 on 73bc87fa was stale for over a second after the loss of a node. Its trace showed three hosts ordering the same contents in every round, from before that loss.

**Cause.** Hosts had left a ledger node that was cut off, so it never heard of that. Once it was back it went on sending for up to 5 s, for the regions that it knew. A host takes each snapshot from the first source that brings it.
Whenever that node was first, each newer region had a gap and loaded those shards anew. A region that has served holds up its whole host while it does that.

**Fix.** An ended session counts only until it would leave a gap. The host then ends it again, and takes nothing more from it. `FeedTest` has the case, which failed before.

**Cost.** None is known. A host that opens no region still gets those shards twice for the 5 s.
