# Look-ahead and awkward queries on a cluster

All runs are `benchmarks/local --nodes 5 --scale 0.5 --warmup 55` for 20 or 25 s, once each. Nodes and bench shared 22
cores of a machine that other work kept over 90% busy at times, so small differences mean nothing. No answer was wrong.

## A client that lost its queries

In a run of `awkward`, the bench's queries went unanswered for seconds while the JVMs were still compiling. The nodes' logs
showed the client cancelling its streams, which it does after 600 ms of silence. It then brings all their queries to the
other gateways, which are just as busy. The likely cause of the silence was that a gateway published its whole backlog in
one step. Commit b982a05 publishes it in strides of 100 ms.

The bench's count of its queries fell twice in the run before, by about 11,000 and 7,000, and never in the run after. That run
also had a longer warm-up and a quieter machine, and its logs still have 10 warnings of closed streams, against 35.
So the cause is not proven.

Once warm, `awkward` had a p99 freshness of 70 ms on 11.5 cores. Acks took 50 ms, first answers 51 ms and one-shots 36 ms.

## Look-ahead

A gateway must allow for 70 m/s, so a query that looks 60 s ahead has parts in every region within 4.2 km. We expected
two or three parts for each query. There were four, because regions are small just where the queries are.

| Build | Region threads | Regions | Parts | Cores | Freshness p50, p99 |
|---|---|---|---|---|---|
| Regions of the usual size | 10 | 55 | 510,000 | 15.2 | 105, 304 ms |
| Larger regions while most queries span borders (commit 3f55245) | 10 | 27 | 357,000 | 12.6 | 130, 366 ms |
| The same with cheaper tracks (commit 4b138f8), and twice the threads | 20 | 53 | 510,000 | 14.2 | 99, 461 ms |

Larger regions were kept, for the cores. **The waits are missed in every run.** With ten threads they were over 80% busy, and
the index was 80% of their work. With twenty they were 56% busy, but regions were still merging and their queries still moving
when the run ended. What else held that run up was not found.

What to try next:

- Let each region tell the gateways its top speed with every frame, and install parts only where an object could arrive.
  The bench's fleet stays under 30 m/s. One cluster-wide top speed would be simpler, but one wild report would spoil it.
- Count how often a look-ahead plan is made anew. The margins of the reach were tuned on queries that mostly have one part.
