# What speed classes gain

## The problem

Objects are grouped by speed class. The targets were that this makes the index 3 times cheaper on look-ahead queries than
one class does, and costs nothing on queries about the present.

## Options

All three builds ran `IndexBenchmark` at scale 0.25 in one JVM, taking turns. Each figure is the CPU of the whole index
in µs for each update, for seeds 11, 12 and 13. The machine's load differed between seeds, so compare within a column.

| Build | `ahead` | `rush` |
|---|---|---|
| One class (commit b52b36b) | 8.79, 6.71, 8.05 | 2.53, 1.87, 1.56 |
| Five classes (commit 3e5c4b5) | 6.09, 4.36, 5.23 | not run: it is the same code as the next |
| Five classes, divided by heading while look-ahead queries are common | 5.62, 4.26, 4.88 | 2.60, 1.89, 1.63 |

**Both targets are missed.** Classes make `ahead` 1.6 times cheaper, not 3, and cost 1 to 5% on `rush`.
They also cut the longest step on `ahead` from 10-16 ms to 4-5 ms.

## Why

Classes can only make searches cheaper, and searches are 27% of the profile of `ahead`. Another 28% is finding the queries
along each report's track, which does not depend on the grids, and the rest is the work of `rush`. Even free searches would
give a ratio of only about 2.2.

The one-class build is also a strong rival. Its cells hold a rough velocity beside each place, so it rejects an object without
fetching its record, and its window goes by the fastest object seen (30 m/s here), not by the limit of 70 m/s.

We expected much more from headings than the 2 to 8% that they gave. They shrink each window, but there are up to 55 grids, and
a search reads at least one cell in each. Cells of 32 objects, not 64, made `ahead` 4% and `rush` 6% dearer.

## The choice

Classes with headings.

## A second attempt

Since the tracks cap the ratio, they were made cheaper. Each row is one pair of runs of `ahead 0.25`, side by side in two JVMs.

| Change | Before | After | Kept |
|---|---|---|---|
| Walks start below the empty cells (commit 224a6e4) | 4.22 | 3.80 | Yes |
| The old track is followed only in slices that held the object (commit 1580da5) | 3.87 | 3.60 | Yes |
| 26 grids, not 55 (commit 4b138f8) | 3.86 | 3.64 | Yes |
| Query cells divide at 12, not 24 | 3.77 | 4.24 | No |
| Query cells divide at 40 | 3.86 | 4.09 | No |

Fewer headings won because outside the hotspots a heading's cell is wider than its window, so each grid costs a whole cell.

| µs for each update, seeds 21, 22 and 23 | `ahead` | `rush` |
|---|---|---|
| Before these changes | 5.01, 3.94, 4.17 | 1.95, 1.69, 2.11 |
| With them | 4.12, 3.51, 3.71 | 1.66, 1.91, 1.58 |
| With them, and every object in one grid | 7.06, 5.88, 6.00 | 1.88, 1.68, 1.58 |

**The ratio is now 1.6 to 1.7, and the target is still missed.** What to try next: keep the objects that most queries want
(the free ones) in grids of their own, so that a search in a hotspot reads a third of the entries.

## A third attempt

That was built (commit a8bda56): only objects that a look-ahead query wants are divided by class and heading. The others are in
two grids, still and moving. The rival got the same gift, and keeps the wanted objects in one grid and the rest in another. It was a
throwaway change of three lines to commit 42c56fb. All ran at scale 0.25 in one JVM, taking turns.

| µs for each update, seeds 41, 42 and 43 | `ahead` | `rush` |
|---|---|---|
| Before (commit 1192157) | 3.65, 4.24, 3.41 | 2.14, 1.90, 1.98 |
| With classes | 2.58, 2.97, 2.33 | 1.57, 1.44, 1.44 |
| One class | 3.27, 3.66, 2.89 | 1.60, 1.43, 1.43 |

**Classes now cost nothing on `rush`. On `ahead` the ratio fell to 1.2 to 1.3, so that target is missed by more.** Cheaper
searches helped the rival most, since it searches most. Searches are now a fifth of `ahead`, so even free ones would give only
about 1.5. Four and eight headings for the two fast classes, or four for the slowest, changed the cost by 2%, which is noise.

A ratio of 3 needs a rival that has no better way to meet an update's queries than to list each over all the ground that an object
could cover. Following each report's track does better than that with or without classes, so such a rival was not built.
