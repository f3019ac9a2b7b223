# A write behind its own object counted about 60 ms too late

**Found** by reading. The Java client keeps an object's writes in order, so a second one waits for the first one's outcome. It told the gateways
only once a request had gone unanswered for 62 ms, and counted the wait from then. A gateway that had not been slow for 50 ms ignored the word.

**Cause.** Both ends treated "slow" as yes or no, so the first part of every stall was nobody's doing.

**Fix.** The client tells of every write that it holds back. The wait counts from the oldest unanswered request, which replaces a guess of 75 ms. A gateway that has not
been slow counts the wait up to the longest that it has lately kept a write itself. The rest is the sender's own link, as before.

**A wrong guess.** Counting a flat 50 ms at such a gateway let a client with a narrow link make everybody stale, as `FlowControlTest` showed.

**Cost.** While a client holds a write back, pongs come later by about the time of one write. Such a spell costs two empty requests to each gateway.

**The Python and TypeScript clients** never tell of a write that waits behind its object, and tell of a wait for credit only as they send the write.
Freshness is promised for their writes from when they reach a node. During a stall, the earlier write holds pongs back.
