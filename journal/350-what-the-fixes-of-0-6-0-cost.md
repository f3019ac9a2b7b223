# What the fixes of losses and wrong answers cost at the full load

Versions for tags, digests of copies, debts and stamps all touch a report's way. So the merged code ran in turn with 0.5.0 (1cdd3ac7), on five nodes of one
32-core AMD EPYC virtual machine: `benchmarks/local --scale 1 --warmup 40 --seconds 20`, on seeds that had not been run before. No checked answer was wrong in any run.
The changes were not timed one by one, but for [the versions](315-versions-for-tags-and-marks.md).

| Load and seeds | Build | p99 freshness, ms | Stale | Server cores | Library cores | Resident GB | Host withheld, s |
|---|---|---|---|---|---|---|---|
| `rush` 43710 to 43712 | 0.5.0 | 71, 48, 62 | 0 | 11.0, 9.7, 10.5 | 2.2, 2.0, 2.1 | 9.4, 7.8, 7.8 | 37, 3, 1 |
| | 5516e008 | 47, 50, 54 | 0 | 9.8, 10.2, 10.2 | 1.9, 2.1, 2.0 | 8.2, 8.3, 8.3 | 0, 1, 0 |
| `stadium` 43730 to 43732 | 0.5.0 | never, 7,373, 1,818 | 99%, 99%, 81% | 12.9, 14.0, 13.5 | 2.5, 3.2, 3.2 | 17, 19, 9.0 | 596, 271, 188 |
| | 138791cd | 2,010, 669, 9,984 | 79%, 10%, 97% | 13.0, 12.4, 14.7 | 3.1, 2.5, 3.0 | 12, 10, 17 | 384, 213, 333 |
| The same, on a quieter host | 0.5.0 | 72, 58, 1,536 | 0, 0, 93% | 11.3, 11.0, 14.1 | 2.2, 2.1, 3.3 | 9.1, 7.8, 9.1 | 1, 2, 86 |
| | 9876e309 | 60, 94, 68 | 0 | 11.7, 11.8, 11.8 | 2.3, 2.3, 2.3 | 8.2, 8.4, 8.4 | 1, 4, 3 |

On `rush` the waits and cores lie within 0.5.0's spread. Its quiet runs took about 0.5 GB less memory, and on `stadium` about 5% fewer cores.

Both builds collapse when the host withholds CPU. That is the stall that feeds itself, which none of these fixes addresses.
[Recovery after a burst](375-stale-after-a-burst.md) has become slower.
