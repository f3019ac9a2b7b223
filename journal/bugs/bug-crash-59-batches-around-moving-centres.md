# Batches around moving centres ended a gateway

**Found by** the independent test of crashes, run by a model.

**How it showed.** Six callers each sent 100 nearest queries with `of` and k = 900, over objects with 64 tags, and read slowly. The centres reported every 2 s. A node with 1 GB ran out of heap in 25 s.

**Cause.** If a centre has moved, `Guess` ranks the answer at once, since only that tells whether it reaches far enough. It then kept the parsed answer until the caller read it, and was charged for the packed one. A parsed tag takes over ten times its bytes.

**Fix.** The ranked answer is encoded at once, and is charged at that size. Only one is parsed at a time. Circles and counts were already parsed only as they are read.

**Rejected.** Ranking again when the answer is read keeps fewer bytes, but does the work twice. Charging for the parsed size refuses batches that fit.

**Cost.** The encoding moves from the reader's thread to the one that ranks, and is wasted if a later centre makes the batch try again. It was not timed.

**Test.** `GuessTest` failed before. On a real node, the six callers now get answers or refusals.
