# One bad bit in a voter's first record stopped its node

Found by a model's reading of the documents' own limits.

**How it showed.** The node did not start until its whole folder was emptied, with its copies.

**Cause.** That record names the node's group and seat, and the log refused to open without it.

**Fix.** The protocol already takes a voter that has forgotten everything, so the node goes on as one: its cluster removes the seat and gives a new one. Unlike an empty seed it never
takes part in a founding. The damaged file stays until it hears of its group. A folder that was stopped for a second history is marked by a file of its own too, so that damage cannot free it.

**What is left.** A cluster of one still stops and says why, since it has no other copy.

**Cost.** The only voter of several nodes waits and logs the damage, where it used to exit.

**Test.** `DamagedLogTest`. `LedgerTest.outcomesStayTrueUnderFaults` no longer empties such a folder.
