# The last check of 0.7.0

It did not pass whole. It ran on one crowded machine, with the programs of 9319fdde. The first record and about 15 scripts began before that commit's fix.

## Records of real nodes

An independent test, run by a model, recorded clients' calls through kills, pauses, cuts, power cuts, and old and empty disks. No acknowledged write was lost, and no answer was inexact.

| Cluster | Faults | Acknowledged writes | Checked answers | Broken promises |
|---|---|---|---|---|
| 3 nodes | 14 | 153,684 | 54,118 | Progress paused for 0.4 s |
| 5 nodes | 13 | 197,415 | 82,514 | The same for 0.8 s, and [missing replies](bugs/bug-hang-31-no-reply-at-a-clean-stop.md) |
| 30 nodes, light load | 19 | 49,157 | 14,290 | The same for 0.7 s. Fresh results lacked eight raw writes to a cut-off zone. |
| From 0.6.0, back, forward and upgraded | 7 | 241,469 | 97,913 | Only known ones, before the upgrade |

The Java subscriber was stale for over half of the first two runs, which weakens their check of freshness.

## The simulation

Of the 10,000 planned seeds from 825000 on, there was time for 4,140, and 5 failed: see [late-12](bugs/bug-late-12-two-partitions-in-a-row.md), [wrong-38](bugs/bug-wrong-38-leave-after-an-outage.md) and [hang-35](bugs/bug-hang-35-not-whole-after-growth.md).

## The scripts of known bugs

Of 243 scripts and adapted copies, 234 showed nothing. hang-23 shows. So does a case of hole-1: a writer that never reads makes its own space stale for up to 40 s.
Six others no longer fit documented changes, and their copies pass. One copy failed its set-up, and its original passed.
