# One balance opens and closes a mirror

This builds [1182](1182-mirrors-for-scarce-tags.md). A gateway follows all objects with a scarce tag as one area, and answers that tag's nearest queries from an index of its own.
**`mixed` 30709 went from always stale to between 0 and 10% stale, on 19 cores. 53525 is still about half stale, since it fills the machine.** Neither reaches 16 cores, and no scout could go.

## What differs from the design

The design had six steps of changing over, with a dozen thresholds. Either way a plan is interrupted and placed again, so those could only decide cost. That cost is now counted in one unit, the start of a part.

| The design | What was built | Why |
|---|---|---|
| A plan in three boxes or more credits its keys | Each placing credits its parts **less two**, so one in a single box takes one away | The many local queries of a common tag outweigh its few wide ones. So `free` is not tried in `rush`, and actors need not share their failures. A tag without a mirror has two parts a query at most. |
| Drain by rows for each guest, by guests for each box, or by size | The source's bytes are taken from the same balance, and guests add the parts that they spare. The mirror closes below zero. | One rule also covers a tag that has turned common, and riders that have gone. |
| Drain slowly, or drop at once | Only the drop, 4,000 guests in a turn | Narrow guests have left by then. Wide ones overload the hosts at any pace. |
| Every query with the key is a guest | One that is known to need only its own box has a part there | A guest waits for every host, and its upkeep falls on the gateway's thread. A move starts its part again anyway, so leaving then is free. |
| A lost box makes all guests stale | While a mirror is 300 ms late, guests whose own hosts are on time leave within a second | Those that need the late box stay, so an overloaded host gets no new parts. |
| A source that starts over fills a second index | The reset empties the same one, and nothing is settled until it is whole | No guest starts again. |
| A source that rests drops its mirror | It is placed again within 100 ms, and is rescued before all other parts | It is among a host's dearest parts, so it is ended first. Its guests' own parts would cost that host far more. |
| The dearest guests go back to parts | They rest, like any query that the gateway has no time for | Twenty parts and a merge cost the gateway more than the guest did. |

## Wrong guesses

- **I credited the boxes within reach, and not the parts.** A tag that is too common to mirror then earned by queries that a scout gave one part each, and was tried over and over: more than 20 times in 3.5 s with small limits.
- **I let any try fill up to the limit of 16 MiB.** In the incident of `mixed` 53525 all ten actors tried a common tag at once, and the copies rose from 79,000 objects to 344,000 before they were dropped. Now a try may cost only what its key has earned, and each fine pays for one about ten times as large.
- **I took a source's moves for cheap, since an area resumes.** In 53525, regions moved for six seconds. Mirrors were then 330 to 710 ms late while their last hosts were 60 to 240, and most of those sources were starting over. Each moved its parts one by one, and asked for a first part before the others. Now all parts move together and refill in one round: 8 starts in place of 20 in a scripted swap of twins. Why they did not resume is not known, and this mend was not run at the full load.
- **I let guests have their parts without a look at the room.** See [the bug](bugs/bug-mirror-closing-ends-streams.md).
- **An unused mirror lingered for 10 s.** An existing test wants a gateway's parts gone 600 ms after its last stream. It is now 200 ms.

## Scouts and the queue of wide plans stay

The design meant to delete `FilterScout`, and the issue the queue too (`Expeditions`). In a simulated town of 16 boxes, 5,000 riders each started and then moved once. The cells are parts started, and parts at the end. This was before a scout's savings were left out of the credit.

| The riders want | No mirrors | All three | Without `FilterScout` | Without the queue |
|---|---|---|---|---|
| A tag that 30 objects have | 93,480; 47,501 | **4,852; 30** | 4,897; 23 | 4,852; 30 |
| The same, and the hosts stall for the first second | 109,571; 47,212 | 28,147; 27 | 28,274; 26 | **61,491**; 24 |
| A tag that nobody has | 13,952; 5,016 | 4,692; 16 | 1,697; 16 | 4,692; 16 |
| A common tag with `maxAgeSeconds`, and the fleet is silent | 13,964; 5,016 | 14,677; 5,016 | **81,097; 80,000** | 14,677; 5,016 |

A mirror cannot hold a common tag, and the scout for tags knows no ages. So only `FilterScout` serves a silent fleet, and likewise a range that is common in one town and absent elsewhere.
A mirror cannot be filled while the hosts are late, which is just when the queue works.

## At the full load

Five nodes and the bench shared a machine of 32 cores. Each row is one run, and no answer was wrong. **The three pairs with the old build were lost**, because the machine's host withheld 12 to 16 cores. The old figures are those of [1182](1182-mirrors-for-scarce-tags.md). Other changes to threads lie between them and these.

| Load | Build | Stale | p99, ms | Cores | The bench's generator |
|---|---|---|---|---|---|
| 30709 | Before | 53% | 17,000 | 22.8 | |
| | 74acc19b, with a profiler | 9.9%, all in the last 5 s, as the crowd formed | 1,581 | 18.9 | 1.40 |
| | ab6d64f3, with a log line | **0%**, but 20 city-seconds in its warm-up | 116 | 19.3 | 1.48 |
| 53525 | Before | 100% | 16,000 | 22.9 | |
| | f1fcdb71 | 48% | 960 | 20.4 | 1.96 |
| | ab6d64f3, with a log line | 59% | 1,728 | 20.8 | 1.91 |

In 30709 ten mirrors of 1,400 objects answer 220,000 queries, and 2,000 plans widen a second in place of 19,000 or more.
At a twentieth of the load on three nodes, no mirror opened in `fleets`, `awkward` or 63774 at the gateway that I looked at. Their times there were too noisy to compare: the same code had a p99 of 96 and of 838 ms.

### What stands in the way

- **30709 takes 16.6 cores without any guest.** The rest of it is over the target by itself.
- **53525 fills the machine.** The nodes take 20.4 cores and the bench 6.5. Its actors for queries take 5.2 of those, for 187,000 guests and only 9,000 to 31,000 placings a second. That is the upkeep and sending of results that do change, about a million times a second by the prototype's count. In a small run's profile, two thirds of what mirrors cost was the index's own work, and an eighth was finding the guest's plan.
- **A guest is as late as the last of its source's hosts.** On a full machine some host nearly always is.

Not tried: a reset of one part that leaves a source's others alone, a table that spares each change the look at its plan (0.2 cores), helpers for one stream with all the guests, and a run on 200 machines.

## Tests

`MirrorsTest` scripts each change of sides, and `MirrorFaultsTest` runs small mirrors through seeded faults. Both check every result against a full scan.
Of five mistakes that I planted, they found four. The fifth lets a mirror finish its first results in the midst of a refill, which needs over a thousand guests starting at just that moment. No test shows that guard, or a guest that rests for want of the gateway's time.
