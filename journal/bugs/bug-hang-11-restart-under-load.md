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

**A second attempt, with traces.** Nine real nodes and the bench at `--scale 0.05` shared four hardware threads with 14 busy loops. Results were stale before the restart too.
Each row is one or two runs, and they vary widely.

| Code | Whole load taken after | Hosts that rebuilt their regions | Times that queries were installed again |
|---|---|---|---|
| As it was | 70 s, 50 s | 21, 8 | 91, 26 |
| Copies [keep ten seconds of changes](bug-hang-10-stalls-that-outlast-their-cause.md) | 61 s, 62 s | 0, 0 | 20, 86 |
| Also 8 s in place of 2 s for a host to confirm orders, and a limit on writes that starts at 20,000 | 62 s, 70 s | 0, 0 | 0, 0 |

So there were two loops. Cold hosts fell over 3 s behind and lost their regions, and gateways gave up on hosts that were only slow. Ending both did not shorten the recovery, and the last row was dropped.
No node was removed, and no copy started over. The cluster first served after 20 to 26 s, and the lead moved once or twice more, at a cost of up to 9 s each time.
In the run of 50 s the nodes had used 109 s of CPU by then, with no core idle: it seems to be the work of cold processes, and so a matter of speed.
Five nodes at `--scale 0.06` took 18 s on those threads, and 29 s beside eight busy loops.

**Test.** `DrillTest.resultsAreSoonFreshAfterARestartOfAll` is expected to fail.
