# Hosts that are all busy

Under a hard load every host's thread is 75 to 99% busy ([610](610-hard-loads-surveyed.md)). Three rules took a busy host for an exception. I found them by reading, and each change has a scripted test.

| Before | Now | Evidence |
|---|---|---|
| A host over 65% busy took no parts back and followed no new shares, though the leader gives shares to hosts of up to 90%. So both twins of a box went on matching. | It takes them up to 90%, if their present host has no ample time either. | The test alone |
| A one-shot query turned to a spare when its host was 30 ms late. The spare then built grids, and matched every update for seconds. | It waits 120 ms for a host that has said that it is full. | Spares' matching and all filling of grids were 5% of the index in one profile. Not measured since. |
| A round's length ignored the load. | It doubles while the median host is over 80% busy, up to 20 ms. | Below |

## Longer rounds

Single runs at the full load, on five nodes of a 32-core VM whose host withheld much of its time. No answer was wrong.

| `mixed` | Stale with plain rounds | Withheld, s | Stale with doubled ones | Withheld, s |
|---|---|---|---|---|
| 9501 | 38% | 201 | 15% | 64 |
| 9503 | 99% | 202 | 94% | 183 |

On two nodes with 0.38 of 9503, the rule was on and off in turn for 12 s each. The four spells with it had 0.02, 0.05, 0 and 0.003 city-seconds, and those without 6.7, 0, 0 and 9.3. Other work shared those cores.
So all three comparisons favour it, and none is clean. It adds about 10 ms to a wait while it is in force, by calculation. **Neither seed is fresh.**

## Moving parts gently showed no gain

In small runs, stalls began in the second in which a box was divided. A new region takes 50 to 60 µs to start a part of 9503, with settles of up to 40 ms against a budget of 3. Gateways give it a whole box's parts in a third of a second.
54b3d7f1 began at a sixteenth of that pace, and doubled it as parts arrived. 9502 was then 36% stale, with 396 s withheld, against 0.8% with 177 s. That says little, but it is no gain, so 09ad33a5 took it out. It deserves a quiet machine.

## A cold start

The compiler takes up to two cores in each node for the first 15 to 20 s of a hard load. These are the city-seconds of the warm-up on two nodes and ten cores, every run.

| Flag | With | Without |
|---|---|---|
| Six compiler threads, not three (9413 at 0.2, the first 24 s) | 12.8, 12.6 | 18.4, 14.1 |
| Compiler threads at a lower priority (9503 at 0.25) | 7.7, 1.6 | 8.7, 5.8 |

Neither is kept. Both runs with six threads were still stale afterwards, and those with three were not. The lower priority looks better, but its runs differ more than the flag does.

## What is left

- In 9501 about 900 queries that were set aside in the warm-up stayed so, since their hosts were on time but never under 90% busy.
- The index prices a search as in `rush`. One that looks ahead takes about three times its price, so such hosts overrun their budgets.
