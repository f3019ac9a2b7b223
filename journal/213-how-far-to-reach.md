# How far a far query reaches, and when it changes its mind

A nearest query's plan had one reach, and any change of it or of the rider's place started all its parts again. Now each part has its own.

- The part in the query's own box searches its whole region. A part with k members is complete whatever its reach. Neither is touched
  when the plan widens, and the subscriber gets a change, not a reset.
- A guard that was empty within R of the old place is empty within R - d of a place d away. So it stays as it is when the rider moves,
  until it gets a member or its reach is used up. With a tag that nobody has, a move sends no message at all. A short result with
  `maxMeters` needs the whole reach, so its guards still move.
- Nothing is widened ahead of need. That interrupted the plan just as a failed certificate does, one round sooner.

## The margin

A member beyond the k nearest costs about 1 µs a second in changes, and a widening about 20 µs. [The old margin](31-reach-and-gateway-cost.md)
kept ten spare members for k = 5, to save 0.04 widenings a second. These are counts of `fleets` 4105 at 0.7, one run each.

| Matches within reach | Parts | Queries with several | Widenings/s |
|---|---|---|---|
| k + 3√k + 4 (4ba0419) | 379,000 | 42,300 | 1,700 |
| k + √k + 2 (c2ebd62) | 343,000 | 37,000 | 1,700 |

Nearly all widenings are new queries finding their way, so the margin hardly shows in them. A standing query that does outgrow its reach
gets twice the margin, since in a shortage the distance goes on growing.

## A wrong turn

I made plans narrow as soon as they reached twice too far, and at once after any widening. `fleets` liked that. `mixed` 4110 did not: it has
k of 1 or 2 and a rare tag that comes and goes, so the k-th distance jumps about. Counts at 0.7:

| | Widenings/s | Narrowings/s | Parts |
|---|---|---|---|
| At once (c2ebd62) | 14,500 | 16,500 | 760,000 |
| Rent or buy (80d5391) | 2,200 | 1,000 | 345,000 |

A reach that is three times too wide now stays until the plan has had ten changes for each part, which is about what a placing costs.
So narrowing can at most double the cost. Only what a plan needed to find its first result goes at once.

The fall in parts has another cause. A sixth of that draw's queries have a filter that contradicts itself, and each kept a guard in
nearly every box. Such a query now takes one part. That does nothing for a tag that merely nobody has, which still costs a guard in every
box within `maxMeters`. A short result now also leaves its reach as the guess for its neighbours, which had each widened up to four times.
