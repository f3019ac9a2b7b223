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
