# What the fixes of 0.5.0 cost at the full load

`benchmarks/local --nodes 5 --scale 1 --warmup 40 --seconds 15 --seed 41001`, on a 32-core AMD EPYC virtual machine, with 0.4.0 and c8956498 in turn.
That commit has the node's memory account, the cluster's id on every message and the port's guards. No checked answer was wrong.

| Run | Commit | Seconds that the host withheld | Freshness p99, ms | Stale | Refused writes | Server cores | Resident GB |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 626 | never | 99% | 8,075,400 | 10.2 | 16.2 |
| 2 | c8956498 | 503 | 7,424 | 99% | 0 | 13.6 | 13.6 |
| 3 | 0.4.0 | 36 | 63 | 0 | 0 | 10.8 | 8.1 |
| 4 | c8956498 | 8 | 54 | 0 | 0 | 10.7 | 7.8 |
| 5 | 0.4.0 | 2 | 56 | 0 | 0 | 10.5 | 7.7 |
| 6 | c8956498 | 297 | 12,544 | 99% | 0 | 15.0 | 14.8 |

Both stall where the host withholds hundreds of seconds of CPU. The one quiet run of the new code lies with the two of the old, which is too few to show a small cost.

A second series, with seed 41002 and 3b4ad476, which has nearly all later fixes. Nothing was stale, refused or wrong.

| Run | Commit | Seconds that the host withheld | Freshness p99, ms | Acknowledgement p99, ms | Server cores | Resident GB |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 19 | 49 | 37 | 10.2 | 8.5 |
| 2 | 3b4ad476 | 0 | 57 | 41 | 9.8 | 8.0 |
| 3 | 0.4.0 | 2 | 53 | 40 | 10.2 | 7.8 |
| 4 | 3b4ad476 | 1 | 48 | 36 | 9.9 | 7.9 |
| 5 | 0.4.0 | 1 | 44 | 34 | 9.6 | 7.3 |
| 6 | 3b4ad476 | 31 | 110 | 71 | 10.7 | 8.1 |
| 7 | 0.4.0 | 4 | 56 | 37 | 10.3 | 8.1 |
| 8 | 3b4ad476 | 0 | 51 | 38 | 10.0 | 8.3 |

The medians of freshness are 51 ms for 0.4.0 and 54 for the new code, which is within the spread of either. Run 6 missed the waits, and had the most time withheld.

A third series, with seed 41004 and 28422e4d, on a busy host. No checked answer was wrong.

| Run | Commit | Seconds that the host withheld | Freshness p99, ms | Stale | Refused writes | Server cores | Resident GB |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 919 | never | 99% | 3,124,815 | 8.8 | 16.1 |
| 2 | 28422e4d | 610 | never | 99% | 9,329,995 | 10.0 | 17.0 |
| 3 | 0.4.0 | 83 | 64 | 0 | 0 | 10.0 | 7.8 |
| 4 | 28422e4d | 653 | never | 99% | 5,326,569 | 12.1 | 19.4 |
| 5 | 0.4.0 | 287 | 63 | 0 | 0 | 9.1 | 7.8 |
| 6 | 28422e4d | 22 | 69 | 0 | 0 | 10.6 | 8.0 |

Run 6 missed the wait for acknowledgements, with 54 ms.

Single runs of 44a6d255 with the same flags, on the development machine, had no wrong answer, refused write or lost node.
`stadium` with seed 7 met the waits, with a p99 of 35 ms. `mixed` with seed 90733 missed them: p99 214 ms, 0.3% stale, and 29 GB.

## After a burst

The same command with `--seconds 36 --scenario overload --burst 2 --seed 41003`, so 12 s at twice the full load. No checked answer was wrong.

| Run | Commit | Seconds that the host withheld | Stale during the burst | Stale in the 12 s after it | Fresh again after, s | Refused writes |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 126 | 77% | 79% | over 12 | 2,638,401 |
| 2 | d40a6cdc | 11 | 87% | 38% | 6.8 | 7,227,552 |
| 3 | 0.4.0 | 2 | 90% | 48% | 6.9 | 6,261,016 |
| 4 | d40a6cdc | 1 | 0 | 0 | 0 | 0 |
| 5 | 0.4.0 | 1 | 89% | 70% | 9.4 | 3,189,207 |
| 6 | d40a6cdc | 1 | 29% | 11% | 2.5 | 0 |

Before the burst, the p99 of freshness was 44, 49 and 51 ms for 0.4.0, and 47, 57 and 63 ms for the new code. So the fixes may cost some milliseconds.
