# A silent fleet

When most of a fleet fell silent, each nearest query with `maxAgeSeconds` read all of it ([940](940-ages-by-alarms.md)). **Other queries now stay fresh, and those with the limit are stale for a third as long.**

| Option | Verdict |
|---|---|
| A region knows its newest report, and such queries sleep while that is too old | Not built. One object that goes on reporting defeats it. |
| Grids of the young objects | Not built. Every fleet would pay for their upkeep. |
| **A search that has turned away one object in 64 has the young ones listed, for the rest of that settle** | Built, as `Survivors`. The pass gives up as soon as they are more than one in 64. |

## Results

One node had two cores of a busy machine, 50,000 objects, 3,000 queries with a limit of 5 s, and 200 without. All objects but three fell silent. These are the seconds for which the Java client saw the mean query stale, in each run.

| Build | With the limit | Others |
|---|---|---|
| Before | 8.2, 7.3 | 2.7, 2.0 |
| The list alone | 2.8, 1.0, 1.4, 3.0 | 2.8, 0.9, 1.3, 2.9 |
| A search also pays for the objects that it may cover | 3.4, 3.5 | 0.9, 0.7 |
| **It walks on through the leaves within its guard, and pays for each** | **2.4, 2.2** | **0, 0** |

I expected the list alone to do. But a query with too few members is listed in every leaf, and listing has no budget. Cheap searches therefore only let more queries into one step.
The third row's estimate would also have charged a query with a small `maxMeters` for the whole region.

`SilentFleetTest` fails without the list, and also if the pass does not hold the objects that are too old. The random tests miss that second bug.

## What stands in the way

Those covers. They were three quarters of the index's time in a profile of the second row, and the heap grew from 80 to 450 MB. A cover in a cell above the leaves would end that.
A region in which many objects are young, but all far away, is still read up to them.
