# upkeep-1: a node that returned at a new address was out for 25 s

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** Nodes had host names and no `--bind`. One came back at a new address, and the others called the old one for 24 to 26 s.

**Cause.** The JVM reads how long to keep names at its first look-up, which came before the node set that.

**Fix.** It is set first of all, so `ingest` and the other commands have it too.

**Cost.** None.

**Test.** `HostNamesTest`.
