# The heap seemed to grow at the full load

**Found by** a run of 30 minutes on 0.8.0 ([1071](../1071-thirty-minutes.md)), in which five heaps together rose by 4 MB a minute.

**The longer run.** Five nodes took `rush` at the full load for 61 minutes, on one virtual machine of 32 cores. The build was 5470455d with the fixes of the next half hour. `jcmd GC.class_histogram` read what was live after a full collection.

| Minute | 5 | 15 | 30 | 45 | 60 |
|---|---|---|---|---|---|
| Five heaps, GB | 5.54 | 5.52 | 6.03 | 6.05 | 5.51 |
| Of those, arrays of longs | 1.69 | 1.65 | 2.00 | 1.99 | 1.72 |
| Disks, GB | 2.3 | 2.4 | 2.5 | 2.5 | 2.5 |

**Cause.** No leak shows. The heaps swing by half a gigabyte, nearly all in plain arrays, which is four times the rise that was seen. Whose arrays those are was not traced. A leak of under about 1 MB a minute would not show either.

**Fix, cost and test.** None, since nothing was changed for it.

**What else the run showed.** 1,835,326 answers were checked, and none was wrong. All 4,000,000 objects were counted.
Results were stale for 6.9% of the time, once for 34 s, and 0.12% of the writes were refused or unknown. The host withheld 1.8 cores on average, and up to 11.
About half of the stale stretches followed the forced collections. The others were not matched with the steal, which was not recorded second by second.
