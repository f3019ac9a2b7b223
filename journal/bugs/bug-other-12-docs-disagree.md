# other-12: the documents contradicted each other

**Found by** the independent list of promises, made by a model.

**How it showed.** Pages gave different limits for watches, different meanings for a pong, different counts of voters and different
periods of cuts. They called rollouts safe that were never run, and the README left out a stalled run.

**Cause.** Changes had rewritten one page and not its neighbours.

**Fix.** Each was compared with the code. Where the code kept the stronger statement, that now stands everywhere: a pong covers every
live write that had arrived, and a quarter of the heap is for watches. What was never run is said to be so.

**Cost and test.** None. No test reads prose.
