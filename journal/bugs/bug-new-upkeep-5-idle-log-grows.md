# upkeep-5: a node without a majority grew its log for ever

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** With two nodes of three down and no writes, the third one's log grew by 580 KB a minute.

**Cause.** Each idle sync wrote an empty block, and only new steps trim the log.

**Fix.** A sync with nothing to write leaves the disk alone. On a real node the log then stayed at 36 KB.

**Cost.** A disk that stalls while no step comes is noticed with the next step.

**Test.** `LedgerTest.theLogOfANodeThatIsLeftAloneDoesNotGrow`.
