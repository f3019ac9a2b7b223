# Sets of labels in pages

In `mixed` 7316 every object has a tag of its own, so every object has a set of its own, and 160,000 a second change it. The roofline is five copies of about 100 bytes for each change, which is 80 MB/s and a few misses.
At half the load it took 15 GB, and 2.2 cores in the collector. Half of that was refinement of cards, a third copying and a fifth marking.

Each change made an array in each of three tables, and two arrays in each of two regions. They lived long enough to be promoted, and were stored into large old arrays of references, as were the routes of each set.

| Option | Verdict |
|---|---|
| Overwrite a set that has one holder, if the length stays | Not built. It fits `free` and `busy`, and little else. |
| Number only the tags that some query names | Not built. A query for a new tag would have to read every set. |
| Pages with free lists by size | Not built. A caller who goes through all lengths leaves memory behind that no limit counts. |
| **Pages without gaps, by size** | `ByteShelf`. The last string of a size fills each gap. It has mostly just been added, so it is in the cache. |

A table's pool now hands out a copy of a set, which dies young, and an image copies the pool's pages. A region keeps a set's tag numbers in the same record, and looks up the labels of a batch together, so that the misses overlap.
A list of routes is kept once, in one array of ints.

| `benchmarks/index`, 7316 at 0.1, both at once on a busy machine | Spare twin, ns an update | Objects | Queries | Garbage, MB/s |
|---|---|---|---|---|
| Before | 716 | 587 | 3,480 | 6.7 |
| In pages | 537 | 432 | 2,960 | 2.4 |

`rush` did not change: 1,663 and 1,670 ns, taking turns in one JVM.

On three nodes at a fifth of the load, the collector then took 0.25 cores, not 0.46, while half as many more reports applied. Both runs were overloaded.
That profile showed one more cost. The comparison of copies parsed every set, for a quarter of the ledger's time. It now hashes tags where they lie.
**There is no clean run of 7316 at the full load since.**
