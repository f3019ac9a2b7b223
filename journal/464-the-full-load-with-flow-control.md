# The full load with flow control and compact reports

Five nodes and the bench on one 32-core VM, in turn with 0.5.0 (1cdd3ac7). No checked answer was wrong. Each cell has three runs in order.

## `rush`, on b633efb0, with seeds 46643 to 46645

| | 0.5.0 | Now |
|---|---|---|
| CPU withheld by the host over both runs, s | 6, 4, 1 | 7, 2, 1 |
| Freshness p99, ms | 68, 52, 60 | 61, 52, 54 |
| p99.9 | 102, 65, 72 | 80, 68, 80 |
| Server cores | 10.9, 10.2, 10.9 | 11.2, 10.6, 10.7 |
| Library cores | 2.2, 2.1, 2.2 | 2.3, 2.1, 2.2 |
| Resident GB | 9.0, 8.7, 8.1 | 8.6, 8.6, 8.6 |
| The leader is frozen for good: city-seconds | 3.6, 2.8, 2.3 | 2.3, 4.0, 1.3 |
| Its longest stale spell, s | 4.1, 4.1, 3.5 | 7.8, 8.2, 4.8 |
| Its longest write, ms | 573, 694, 595 | 589, 752, 646 |

Two fifths of the bytes bought no cores and no time on one machine, where bytes are cheap. A lost leader costs as much as before, and the last queries now stay stale for longer.
The one budget for placing queries is the first suspect. Both builds are late again from about 8 s on, when the node is removed and repair begins.

## `mixed` 7305, on c00affc3

| | 0.5.0 | Now |
|---|---|---|
| CPU withheld, s | 1,472, 614, 263 | 752, 555, 1 |
| Stale | Timed out, 100%, 100% | 100%, 100%, 75% |
| Reports applied | Timed out, 11%, 82% | 3%, 15%, all |

The host spoiled the comparison. But the one quiet run was 75% stale with 26 GB, where quiet runs of 0.5.0 have been 1 to 19% stale. So this load has probably become worse.
And flow control does not keep writes going under so great a lack of CPU.
