# A pong could overtake a write that the client held back

**Found** by reading. The Java client said how old its held writes were only every 100 ms, and only once they were 100 ms old. The gateway
kept that age as a constant until the next word. Writes that waited behind an earlier report of their object showed only once they
were sent.

**Cause.** The gateway took silence for good news.

**Fix.** The client tells every gateway as soon as it holds a write back, with each request from then on, and once it holds none. Writes behind
other writes count too. The gateway keeps a time for each sender, so the write grows older until the next word. Once such a write has come, it
holds pongs back until it has its outcome.

**Cost.** Two empty requests to each gateway for a spell without credit. Pongs no longer stay late for 200 ms after a spell. If a client dies
in one, they wait for up to 400 ms more.

A gateway counts held writes only once it has found itself slow. Until then, one counts for as long as the gateway's own oldest write has waited.
That part rests on reasoning: no scenario that was tried fails without it.

**The test was wrong at first.** It compared pongs with acks, and what it caught were acks that came late. `HeldWritesTest` now compares snapshots, and has replies take
60 ms. Three of its six cases fail if the gateway ignores the client's word.
