# Thirty minutes of the full load

One run of `benchmarks/local --nodes 5 --scale 1 --seconds 1800 --seed 41017 --trace` on 94c87671, on 26 of 32 cores. Other tests had the rest.
It checked 878,435 answers and counted all 4,000,000 objects, and nothing was wrong.

**The run as a whole missed the waits: 5.9% stale, and 24.8 million writes refused.** All of that fell in its first 148 s, while seeds of the simulation ran on the same cores.
They had the scheduler's idle class, which was expected to make them harmless, and did not. Within seconds of their move to other cores, results were fresh, and they stayed so.
So a batch job at the lowest priority can keep a cluster stale. Whether it takes the cores' twins, their caches or their time was not measured.

After that no result was stale and no write refused, and no node logged a failover. The waits are the median and the worst of the single seconds' p99.

| Seconds | p99, ms | Worst second | Server cores | Heap, MB | Resident, MB | Disk, MB |
|---|---|---|---|---|---|---|
| 160 to 300 | 38 | 146 | 11.4 | 7,028 | 10,672 | 2,715 |
| to 600 | 38 | 77 | 11.1 | 7,044 | 10,894 | 2,717 |
| to 900 | 37 | 102 | 10.9 | 7,074 | 10,998 | 2,719 |
| to 1,200 | 38 | 134 | 11.1 | 7,085 | 11,079 | 2,717 |
| to 1,500 | 38 | 186 | 11.1 | 7,105 | 11,137 | 2,717 |
| to 1,800 | 37 | 105 | 11.0 | 7,124 | 11,143 | 2,717 |

The heap is the sum of each node's lowest after a collection. The other two are one sample from each period.

The disk does not grow, and resident memory levels off. **The heap rose by 4 MB a minute, or 1.4% in all, and had not levelled off.** The cause is untraced.
The bench also called the run unfair for the number of members in its results, and did not count the waits as met until second 1,216.
