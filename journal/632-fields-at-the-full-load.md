# Fields and batches at the full load

In [531](531-ranges-in-the-index.md), `batteries` collapsed in two runs of three, and took 1.39 times the cores of `rush` in the other. The goals are 1.3 times, and 100 ms at p99 for a batch of 1,000 queries beside it. **Both are missed.**

## The full load

Five nodes and the bench shared 32 cores. Each row is one run, in this order, after a warm-up of 40 s. "Before" is 55b1d4cd, and "after" is f181bd39 with a trace of batches. No answer was wrong.
"Pauses" stops all nodes four times for 0.8 s within 4.4 s. A profiler was attached for 8 s to the first two runs while they were stale, which may have prolonged that.

| Build | Load, seed | Cores | GB | p50, p99 in ms | Stale | Withheld, s |
|---|---|---|---|---|---|---|
| Before | `batteries` 4511, on memory that the machine had never used | 19.3 | 17.4 | 64, 129 | About 20 s of the warm-up, with refusals | 28 |
| Before | `batteries` 4513, pauses | 18.3 outside them | 14.1 | | 15.0 city-seconds | 22 |
| After | The same | 17.3 outside them | 14.1 | | 8.0 city-seconds | 3 |
| After | `rush` 4511 | 13.4 | 8.2 | 26, 54 | 0 | 120 |
| After | `batteries` 4511 | 16.8 | 11.1 | 23, 51 | 0 | 1 |
| After | `batteries` 6311, batches | 16.7 | 12.1 | 24, 56 | 0 | 6 |
| After | `rush` 6311, batches | 11.1 | 8.7 | 16, 30 | 0 | 0 |

The quiet pair gives **1.51 times** the cores. The other gives 1.25, but its `rush` was disturbed, as it was in 531. Single one-shot queries beside `batteries` missed their wait, at 52 ms.

## Why it collapsed

No run stayed stale to its end this time, but none of `batteries` lost 160 s to the host either. So these are three causes that were found, and no proof that there is no other.

1. **It has no room to catch up.** Stale or not, the nodes never got over 22 cores beside the bench's 5, and the load needs 17 to 19. In the first run the kernel and the collector took 6 to 8 cores of the warm-up, against under 3 in the others.
   A late node also needs more memory, which was fresh again. Before the second run, 42 GB were touched once. That took 10 s, and 4.6 s when repeated.
2. **A late region got no cheaper.** `benchmarks/index` at scale 0.25 takes about 1,400 ns for a report of `rush`, and 1,030 with rounds of 300 ms. For `batteries` it was 2,130 to 2,660, and 2,220.
   The hits of nearest queries were tested after all changes, when their records had left the cache. With 0343f075 it took 1,660, but still 2,450 with rounds of 2 s. Cores differed by a quarter on that busy machine, so the gain is uncertain.
3. **A client that had dropped writes got slow.** It looks up each later write among those, on its one thread. I took this for the whole cause, but that thread peaked at 76% after the pauses, and at 65% with 34ac77bf.

| ns for a write, among two million dropped | To drop, before | After | To settle, before | After |
|---|---|---|---|---|
| Plain | 196 | 138 | 146 | 87 |
| With fields | 355 | 110 | 242 | 85 |
| With tags | 705 | 307 | 231 | 91 |

c67c05a0 lets rows share their field names, which had taken about 0.6 cores to copy and compare. Larger pages of records showed no gain by themselves. The changes were not timed singly at the full load, and together save about one core.

The rest is flat. Its largest parts are the two cache misses for a region's records, and those for a table's values, which lie apart from the object's record. To end them, values must lie in the records and change in place.

## Batches

A batch of 1,000 took 44 ms at p50 and **68 at p99** beside `rush`, and 71 and **142** beside `batteries`. Those are 75 and 100 batches from the Java client, so the p99 is about the worst.

| Median ms since it reached the gateway | Started | Half have a result | 90% | 99% | All | Answered | The caller's whole wait |
|---|---|---|---|---|---|---|---|
| `rush` | 4 | 12 | 14 | 19 | 24 | 25 | 42 |
| `batteries` | 4 | 17 | 22 | 36 | 40 | 49 | 70 |

The last few queries take as long as all the others. My guess is that they widen several times: a gateway guesses a query's reach from earlier ones with the same filter, and a range with bounds of its own has none.

Since 6bd9d7d5, a batch goes before new standing queries, and turns to the twin of a late host. Batches with and without that, in turn at scale 0.15, showed no clear difference. It is kept for paused hosts, which `TwinsTest` shows. Larger parts of the reply (0f05d774) were not timed singly.
