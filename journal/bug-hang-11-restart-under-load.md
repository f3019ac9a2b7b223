# hang-11: slow recovery of a large cluster after a restart of all

**Found by** the earlier checks on 200 machines, run by a model. **Not fixed**, and those machines were not available.

**What was tried.** All nodes were killed and started again under load, with clients that retry for 10 s.

| Where | Fresh again after |
|---|---|
| Five real nodes at `--scale 0.1`, on six hardware threads | About 30 s |
| The drill, ten nodes | Not within 40 s |
| The same with `RowLimit` divided by what a simulated write stands for | 12 s, and 22 s on five nodes |
| Five nodes, with a limit 3 and 10 times as high as that | 23 s, and not within 35 s |

So recovery rests on the gateways' limit on writes under way, which the drill's few writes never reach. That limit begins at 600,000 for each gateway, so
a cluster with many gateways lets in more. That may be what happened on 200 machines, but it was not shown.

Writes that time out give their room back, which looked like a loop. Keeping that room changed nothing in the last two runs, so it was dropped.

A zone's return among 30 simulated nodes, with the scaled limit, left nothing stale. The stale state among 1,000 nodes was not tried.
The three loops of [hang-10](bug-hang-10-stalls-that-outlast-their-cause.md) may have had a part in it.

**Test.** `DrillTest.resultsAreSoonFreshAfterARestartOfAll` is expected to fail.
