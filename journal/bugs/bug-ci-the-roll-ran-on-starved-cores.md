# The roll from the last release failed on starved cores

**Found by** a full run of CI, in which `verify` gave 19 `TRIED_UNMARKED`. The same step had passed half an hour before.

**How it showed.** Going back, a node of 0.8.0 had just opened its port, and took 710 ms to refuse its first writes. Results elsewhere turned stale about 200 ms later than those writes required. The five violations that were printed are all of that moment.

**Cause.** The step ran beside the Java tests. That node took 6 s to read a small log, and `verify` itself stalled for 1.9 s. A node that stalls for 180 ms looks dead, as the assumptions say, but the record does not list that as a fault. The stall inside the node was inferred from these times, and not traced.

**Fix.** The step runs with the other recorded faults, which get a quiet machine for this reason. Its script, limits and load are unchanged.

**Cost.** CI takes a few minutes longer, and no longer rolls on crowded cores.

**Test.** The step itself.
