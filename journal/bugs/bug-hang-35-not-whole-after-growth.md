# A cluster that grew from one node was not whole in time

**Found by** a sweep of fresh seeds, as seed 827883. An independent review of the known issues, run by a model, found the cause.

**How it showed.** A lone node's clock jumped by 42 s, and a second node joined. After the faults, the cluster did not pass the check that it is whole.

**Cause.** The check was wrong. The two voters' clocks were 41 s apart. The cluster accepts any time that no majority of clocks contradicts, but `Cluster.isClockGapTrue` demanded the earlier of the two.

**Fix.** With an even number of voters, the check accepts the times between the two middle clocks. With an odd number it is as before.

**Test.** `ClockGapTest` scripts both cases, and shows that the check still rejects a time outside those clocks.
