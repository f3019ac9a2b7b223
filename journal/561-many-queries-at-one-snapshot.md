# Many queries at one snapshot

## The problem

1,000 one-shot queries for a round of matching spanned 35 to 53 snapshots, so some drivers were seen at two places. A region answers only for its present snapshot.

| Option | Result |
|---|---|
| Regions stop at a chosen snapshot until the batch is done | Not built. A nearest query may take several round trips to widen, and all standing queries there would wait. |
| Regions answer for an earlier snapshot from their history | Not built. It needs a second search of every kind. |
| Ask all again until their snapshots agree | Not built. Among 1,000, one always widens. |
| Each query stands until all have a snapshot in common | Kept (`Batch`). Regions do not change, and the placing budget, failover and queries by id work as they do for any standing query. |

A query keeps its changes, and the spans for which it was live. So one that is interrupted later still counts for an earlier snapshot, and a large batch cannot starve.

## Figures

Three nodes and `rush` at scale 0.1 on ten cores that builds shared, with nothing withheld by the host. One run, in which all three clients asked at once. Times are in ms.

| Client | Queries | Median | Worst |
|---|---|---|---|
| Python | 10 | 25 | 64 of 20 |
| Python | 1,000 | 84 | 150 of 50 |
| Python | 10,000 | 637 | 663 of 3 |
| TypeScript | 1,000 | 56 | 119 of 50 |
| Java, `bench --batch 1000`, with k of 20 | 1,000 | | 178 at p99 |

The bench checked 21,272 answers, and none was wrong.
