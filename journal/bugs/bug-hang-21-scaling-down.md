# Clean stops left the rest unable to serve

**Found by** the independent test of membership, run by a model, on real processes. The fourth case was [known before](../476-a-check-of-upgrades-and-stops.md).

| How it showed | Cause | Fix |
|---|---|---|
| Ten nodes went to three in two waves, and never served again. | The second wave was crowded out, and so stopped counting. The first was silent by then and still counted, so the leader needed four of six. | All stopping nodes cease to count in one change, the silent ones too. Those keep their copies and votes. |
| After four to three, one crash stopped a cluster that `status` called healthy. | A clean stop was recorded like a crash, so the size stayed four for ten minutes. | Only a node that vanished without a word counts after its removal. If such a node leaves a bare majority, `status` says so. |
| With one zone away, stopping a second gave the third all votes. | `Stops` counted the places of members, but not the awaited ones. | Nodes are crowded out only if those that stay are in two places. |
| When the last node of a third zone or machine went, other stopping nodes waited until their time ran out. | Either all were crowded out, which would have retired the place, or none. And a vote was given up only if all voters were there. | The nodes of that place keep its votes and copies, and it is awaited. The others hand over, and wait for no absent voter. |

Stops, drains and the leader each worked out the size by themselves, and now ask `Membership.sizeWith`. `Stops` also relied on drained nodes that still ran. A stop that must wait is now a problem in `status`, and not only in the node's log.

**Dropped by argument:** never counting a node that has said that it stops. After a clean restart of all nodes, a minority that has the voters would then serve.

**Cost.** A node that stopped cleanly, was removed, and restarts beyond a partition is not counted there. Exactness never rested on that count.
A crash within the 8 s before a stopped fourth node is removed still stops the cluster until either returns. `status` is not healthy in that time.

**Tests.** `DepartingNodesTest.threeOfTenServeAfterTheOthersStopInTwoWaves` and 13 cases of `ScalingTest` failed before the fix. Its seeded case scales down and up in uneven waves; `-Dscaling.seeds=N` runs more.
