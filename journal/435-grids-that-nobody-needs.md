# Grids that nobody needs

Look-ahead with a filter was said to take each update through many grids. I counted the index's work for each update, at a tenth of the load.

| For each update | `rush` | `ahead` | 7305 | 7301 | `fleets` |
|---|---|---|---|---|---|
| Members that change, which is the roofline | 1.3 | 1.3 | 1.7 | 1.1 | 0.8 |
| Leaves visited in the present | 1.7 | 1.4 | 1.6 → 2.0 | 2.5 | 2.4 → 3.0 |
| Leaves visited for look-ahead | | 2.8 → 1.2 | 2.5 → 1.2 | 2.2 → 1.1 | |
| Hits that fail the filter | 0 | 0 | 0.25 → 0 | 0 | 0.66 → 0.01 |
| ns, old and new taking turns in one JVM | 1,663 → 1,670 | 2,522 → 2,245 | 2,266 → 2,009 | 1,839 → 1,700 | 1,424 → 1,418 |

The machine's other work changed between the columns, so compare times only within one.

Half of the visits for look-ahead went to grids of all objects, which 2 to 42 queries kept alive. Those had started before the others had paid for a narrower selection, and looked for a better plan only when something hit them in vain.
Now all inexact plans are looked at after each new selection, and a tag gets its selection at once if that spares the grid of all objects.

A hit that fails the filter was priced at 4 objects read, and a selection by the most objects that it could have. They are now 10, and its likely size. That ended the mismatches of `fleets`, but **gained nothing** there, since the new grids cost as much.

## What did not pay

| Idea | Result |
|---|---|
| Start a descent at the deepest cell that has all of a grid's objects | On a map of many towns, descents are 10 to 20% of the index. This took `fleets` from 19.2 to 18.1 steps for an update, and saved no time. Not kept. |
| Remember each object's leaves | Not built. By calculation it saves 12% of `fleets` and costs 3% of `rush`. |
| A grid for each direction and speed, so that an object is in only one | Not built. A query would be in about 20, which costs as much as the visits that it saves. |

**Speed classes gain no more than they did** ([203](203-speed-classes-again.md)). `ahead` still costs about twice `rush`. Searches are 27% of it, since each reads 175 objects and not 65, and covers are 13%.
A gateway also still allows for 70 m/s in every box.

Twelve seeds that I had not looked at, 8101 to 8112, took 700 to 2,500 ns an update. They showed one more waste, which [431](431-scouts-and-sleepers.md) ends, and a review of all grids every 2 s that took 5 to 15 ms. That now goes in slices.
