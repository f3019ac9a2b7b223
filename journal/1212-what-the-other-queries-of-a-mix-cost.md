# What the other queries of a mix cost

Without the queries that a mirror takes, `mixed` 30709 needs 16.6 cores, and the target for all of it is 16. **No cost in it is large, and two changes spare a few hundredths of the index. The target is missed.**

## Where the index's time goes

`benchmarks/index --scale 0.4 --round-ms 20`, with a profiler, on a crowded machine. The ten seeds are those from 24474, and none has mirrors there.

| Share of the index | 30709 without `free` | Ten fresh seeds together |
|---|---|---|
| Applying rows | 13% | 13% |
| Matching changes against cells | 57% | 38% |
| Of that, sifting the hits of areas | 12% | 9% |
| Of that, routing to grids that look ahead, and scanning their covers | 17% | Under 8% |
| Turns of nearest queries | 18% | 28% |
| First results | 3% | 6% |
| The dearest method by itself | 5.5% | 3.6% |
| All, in ns for each update | 2,190 | 1,410 to 2,710 |

Searches were the expected cost, since these queries look ahead for up to 56 members. They are not. Nearly every object belongs to a fleet that somebody asks for, so each report is filed twice: in the grid of all objects for the areas, and in its fleet's.

## Two changes

Old and new ran side by side at a scale of 0.5, in two pairs. The machine's speed drifts by a sixth, so each figure is a ratio to work that the change does not touch.

| Change | Load and measure | Before | After |
|---|---|---|---|
| 3b32cdcd: a visit to a grid that looks ahead reads its seconds from a flat array, and counts objects only when one comes or goes | 30709: queries over rows | 7.25, 7.37 | 7.00, 6.88 |
| f25db49e: exclusions are fetched only if the turn's first object is no candidate | 24482: nearest turns over matching | 1.97, 1.87 | 1.79, 1.74 |

Each load has hardly any of the other change's queries. That is about 0.2 and 0.1 cores at the full load, by reckoning. Neither was timed there, where it would be lost in the noise.

## At the full load

One run of 30709 with mirrors and a profiler, before those changes, took 17 to 18 cores while calm. The index had 7.0, plans 3.0, applying 1.5, compilers 1.3, wake-ups 1.0, and the collector 0.6.

- **G1's refinement is no longer a lead.** It took 1.8 cores while parts started all the time ([1010](1010-a-queue-for-wide-plans.md)), and the whole collector now takes a third of that.
- **Merging is bound by memory.** `Publisher` has 0.48 cores, of which 0.22 only fetch, and `Backlogs` and `NearestMerge` 0.23 each. They already fetch in batches, and nothing was changed.
- **`StrictMath.atan2` takes 0.25 cores**, and 0.48 in 53525, since it is a native call on Java 17. A quicker formula would change the last bits of distances, on which twins and copies of different releases must agree.

## What stands in the way

The dearest method of the full run has 0.41 cores, so two more cores would take a dozen such gains.
The one larger step in sight is to share the grids that look ahead among small fleets. But a search would then read other fleets' objects, and it was not tried.
