# What the cutter checks on each wake

**Problem.** Every beat and every report of a disk woke the cutter, which then checked each gateway's log against each disk and each pair of disks. That grows with the cube of a cluster's size. In a drill with 32 gateways and 24 ledger nodes it was half of the cutter's CPU time.

**Chosen.**

- A report updates, for each log, only the pairs that its disk is in. That gives a hint: the shards for which some pair has had the next batch. The full check runs once the hint covers all shards, and before each proposal.
  Only the full check makes a log longer. So a wrong hint can delay a cut, but cannot commit anything.
- Each gateway's log is looked up once for each cut, and the check that all tables exist twice once for each report.
- A ledger node whose next sync is already due reports at most twice in a round. The last sync of a round always reports, so no cut waits for a timer.

**Measured** with a profiler on `cluster/simulate drill 45 calm --large 45 --cores 8`, old and new side by side, once each. Samples of the cutter, without its start:

| | Before | After | Reports of a disk for each cut, calculated |
|---|---|---|---|
| 32 gateways and 24 ledger nodes, without the lookup of logs | 2,825 | 1,726 | 3.4, then 2.4 |
| 15 gateways and 12 ledger nodes | 4,960 | 3,540 | Under 2 in both |

The aim was half, and the gain is 39% and 29%. The work of a wake halved or better: from 1,810 to 655 samples, and from 2,100 to 725. What is left is done once for each cut or message: proposing, publishing and taking in beats.
The drills' freshness stayed within 2 ms. A drill at ten times the load did not end within five minutes, in either build.
