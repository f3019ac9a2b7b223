# Ranking by road

A study before this work had fixed the definition, and found that regions should rank. The question here was how a query by road fits into plans, which certify results by the great circle.

## A cost is a distance, once it is scaled

| Option | Verdict |
|---|---|
| The gateway asks for candidates and re-ranks them | Not built. The study measured three times the cores. |
| Own plans and own upkeep for road queries | Not built. A one-shot query is no one-shot in its region: a part stands until the other parts, or the whole batch, have its snapshot. So it needs all the upkeep of a standing query. |
| A nearest query whose distance is the cost times the map's top speed (the *span*) | Chosen. A span is never below the great circle, so reach, guards, scouts, merges, failover and local staleness hold as they are. |

Three of the index's shortcuts needed a change. An object that only turns must be matched, a pile does not rank by id, and a moved query cannot keep its candidates.

Snapping measures in the plane of the place, not of the segment. Otherwise two roads are not exactly as far at their common corner, and a rider there is met on only one.

## Checks

- The oracle reads the streets and not the file, measures every segment, and searches forwards. It agrees to the millisecond in the module, in the index, and in a simulated cluster while a map is replaced and a host dies.
- `RouterComparison`, 1,000 trips on each extract, against GraphHopper 11.1:

| Extract | Median | Most |
|---|---|---|
| Porto Alegre | 0.059 s | 0.134 s |
| Moscow, 106 turn restrictions | 0.023 s | 0.053 s |
| North Bayreuth, 40 | 0.044 s | 0.137 s |

  The first run had 29 trips that differed by 20 s. I suspected the restrictions. But GraphHopper's time leaves out the U-turns that its weight counts, so the table compares with the weight.
- Three real nodes on Porto Alegre, with two replacements and a `kill -9` under load: none of 6,680 answers in two runs differed from a full scan with the module's own tree. The machine was starved in both, and a tenth of the queries got 503.

## What it costs

All on a shared machine, at times with 40% of its CPU stolen. The fleet is 40,000 cars on Porto Alegre's 20,162 roads, and k is 5.

| Matches | CPU in one region | Tree |
|---|---|---|
| 10,700, by great circle | 5 to 8 µs | |
| 10,700 | 245 µs, mostly snaps | 4 KB |
| 1,300 | 300 µs | 14 KB |
| 134 | 0.9 ms | 77 KB |
| 4 | 11 ms | 1 MB |

Snapping only the objects within the ring's radius took the second row from about 350 µs, which is little more than the noise of those runs.

On three nodes with 12 boxes and 10,700 matches, in the one quiet run, before the changes below:

| Interface | p50 | p99 |
|---|---|---|
| Java, 1,000 a second, by great circle | 17 ms | 40 ms |
| Java, 1,000 a second | 21 ms | 58 ms |
| HTTP, Python and TypeScript, one at a time | 15 to 16 ms | 19 to 32 ms |
| A batch of 1,000 in Java or Python | 290 ms, against 100 by great circle | |
| A batch of 10,000 | Not within the client's 5 s | |

## A shortage

At first a large tree waited among the wide queries, and all such grew in turn. With 1,500 queries a second for a rare tag, 431 of 1,200 ordinary queries by road failed, and 13 of the flood's 9,000 were answered.
`Trees` now orders them by size, expects a filter's next tree to be like its last, and finishes one at a time. Then none of the 1,200 failed, on a far busier machine, and 80 of the flood were answered.
Parts by road also no longer search their whole box, which was not measured by itself.

**What is left:** a span reaches about twice as far as a tree does. So with 134 matches most boxes get a part, and each grows the same tree. 1,000 such queries a second, or a batch of 1,000, were too many for three nodes.
The cure is for a part to return its ring's radius, and for `Reach` to choose boxes by that. Lists of snapped objects on each edge would remove the snaps, and with them the one step that is not sliced: reading a crowd that lies within a ring.
