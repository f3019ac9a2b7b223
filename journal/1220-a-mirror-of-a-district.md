# A mirror of a district

When a tag runs out in one district, **each gateway now follows it in a circle there, and answers that district's riders itself.** In a warm replay of `shortage`, that cuts the query-seconds over 250 ms from 35,600 to under 1,000.
**By itself it made the real load worse**, since its first use threw away the hosts' optimized code. It pays only with [the rehearsal](1221-rehearsing-a-shortage.md), which has the real runs.

## Entry 1182 was wrong

[1182](1182-mirrors-for-scarce-tags.md) found that the storm is no work of parts. But `benchmarks/index` drew its boxes from every 50th object, and objects take turns at two kinds of route. So its sample had no hotspot, and the district's 360,000 objects counted as 48,000 and lay in one or two boxes. It now takes every 53rd.

## The instrument

A throwaway replay ran five real hosts and ten real actors for queries on one thread, on a simulated clock. It had the free cars and the riders of the district and its surroundings at their full size, and 26 boxes with twins. It had no ledger, client, collector or compiler, and checked no answers.
Each actor had a core of its own, and paid fixed prices for its counted work, so runs repeat. Those prices are guesses from profiles. The *strain* multiplies them.

## The roofline

The district has up to 53,000 riders. Its free cars fall from 108,000 to about 35, and come back. That turns each rider's five members over eight times, each way.

| Over the 15 s, in the replay | Calm | Least | Parts | With districts |
|---|---|---|---|---|
| Results that reach riders | 1.4 million | 4.3 million | 3.0 million | 4.0 million |
| Entries from hosts | 1.4 million | | 4.0 million | 2.4 million |
| Most parts at once | 25,000 | 53,000 | 170,000 | 53,000 |
| Searches | 0.1 million | | 0.67 million | 0.51 million |
| Priced seconds in hosts | 2.3 | | 8.1 | 5.0 |
| In gateways | 0.6 | | 3.7 | 4.5 |
| In all | 2.9 | 8.7 | 11.8 | 9.5 |

*Least* is every snapshot's exact result, at the price of a calm one, which is 2 µs. So the storm's CPU was within 1.4 times of that already, though only by being late and leaving a third of the results out.
**The fault was where the work fell.** In half a second 120,000 parts must start, most in the few boxes at the middle. Their queue was a second long, and each widening waited in it again. Ten actors have no such middle, and there a widening needs no message.

## Options

The figures are query-seconds over 100, 250 and 500 ms, in thousands, for seed 1 at a strain of 1. The p99 of the whole load is at 45.

| Option | Over 100 | 250 | 500 | Priced seconds |
|---|---|---|---|---|
| As it was | 54 | 36 | 17 | 11.8 |
| Half the margin after a widening | 51 | 32 | 13 | 11.2 |
| A quarter of it | 46 | 27 | 9 | 11.0 |
| That, with parts that reach 1.6 times as far | 52 | 33 | 13 | 11.8 |
| A mirror whose circle and times were given | 7 to 11 | 0.4 to 1.0 | 0.1 | 9.3 to 9.6 |
| **One that finds them itself** | 6.7 | 0.4 | 0.1 | 9.5 |

A tenth of the margin made 663,000 widenings, because a part may stay that reaches a little too short.
The given circle could be 3.5 or 4.3 km for a district of 3.3, and open anywhere within 0.9 s, with little difference. So a rough rule is enough.

## What each rule gains

| Rule | Without | With |
|---|---|---|
| A widening inside an open district counts for no other. | Up to five mirrors for each actor, 10.2 s | One, 9.5 s |
| All the source's parts start at once. | On late hosts, filling took 1.2 s. | Not timed alone |
| **A rider whom its region puts off becomes a guest**, though it needs one box. | 13,000 query-seconds over 250 ms at a strain of 1.7, on either seed | 820 and 270 |
| 100 widenings open it, not 200 or 50. | | No clear difference. At 1,900 it was 7,300, and at 3,300 it was 18,400. |
| The key is some rider's whole filter. | A common tag looks scarce among riders who each want their own fleet too. | `DistrictsTest` |

A narrower margin for a circle that is drawn late gained nothing in the replay, and made a small crowd open one mirror after another. It was not kept. So a very sudden shortage may draw a circle that is too large to fill, as one actor did in a small real run. Its riders then keep their parts.

## Why it is exact

The source's result is every match reported within the circle. A guest's result is certified if its last member, or else its limit, is no farther than the edge, less the way that an object can travel in its look-ahead. If not, the plan is interrupted and gets parts, with a reach that keeps it from coming straight back.
`DistrictsTest` checks every kind of nearest query there against a full scan, among faults and with late writes. Its first version passed without the certificate, since the circle was larger than the town. It now fails without that, and without the allowance for travel.

## The index

The storm's profile is flat: searches 21%, turns 15%, encoding 15%, listing 8% and matching 6%. Two small changes (d2063a15) made searches a fifth cheaper in `shortage` and a tenth in `gates`, measured against encoding in the same profile. That is 3 to 4% of the whole, and two runs of one build differed by 6%.

These were calculated and not built.

| Idea | Why not |
|---|---|
| More spare candidates for a query that has run short | A search costs 16 turns, so 20 candidates save about as much as they cost beside 12. |
| Neighbours share a search's objects within one settle | About 7% |
| Evaluating a storm's riders only every 50 ms | 40% fewer results, and hardly fewer searches. Late hosts do it anyway. |
