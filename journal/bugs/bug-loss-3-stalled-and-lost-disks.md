# Retiring nodes beside a stalled disk, and just after a death

**Found by** the independent test of histories, run by a model, from reading. Each case was then shown in the simulation.

| How it showed | Cause | Fix |
|---|---|---|
| Two keepers of a shard were absent, and the third had its last writes in memory alone, behind a hung disk. `drain` retired the two, whose folders an operator may then empty. | A copy counted by the steps that it had taken. | `Soundness` counts no copy on a stalled disk as a stand-in for an absent node. |
| `drain --disk-lost` within 8 s of a death waited ten minutes and failed. | The node was still a member, and a member's drain ignored the flag. | The flag is committed with the member, and passes to its absence. It ends if the node answers a later poll, so a running node is never given up. |
| After `recover`, a 410 advised starting a lost node, which exits. | One text for both cases | The text excepts the nodes that `recover` gave up. |

The 50 steps by which an up-to-date copy may lag did no harm: a copy is dropped only by the step that two others have stored, and a node is absent only after 8 s.

**Cost.** Retiring waits while such a sync takes over 0.6 s.

**Tests.** In `LastCopiesTest`, `aCopyOnAStalledDiskStandsInForNoAbsentNode`, `aDiskCanBeGivenUpBeforeItsNodeCountsAsAbsent` and `aRecoveryLosesJustTheEventsThatItsPlanNames` failed before. `aDiskIsNotGivenUpIfItsNodeHasAnsweredSince` guards the other side.
