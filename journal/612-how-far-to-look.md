# How far to look, in a storm and at a first try

## The instrument

Real runs of `shortage` differ more than the builds do ([513](513-storms-again.md)). So a throwaway replay ran five real hosts and five real gateways on one thread. It charged each actor its measured CPU time, times 1.5 or 2, on a simulated clock.
It had the busiest district at its full size, a fiftieth of the rest, and a fixed map of 29 boxes. It had no ledger, client or collector's pauses, and checked no answers. *Late* is the share of 300,000 queries that are over 400 ms behind.

## A storm

The district's 55,000 riders go from one part each to over three while the cars vanish. When the cars return, all those parts turn over at once, and most are put off.
A query has a result only at a snapshot at which all its parts are whole. So nearly all of the gateways' merging then was for nothing.

| One run each, at twice the CPU time | Late | Without, in the same batch |
|---|---|---|
| The queues of 513 (ca5da2bf) | 0.77% | 0.85% |
| Those, and put-off queries get as much time as the live ones took | 0.80% | 0.85% |
| That, with anchors every 25 ms; with narrowing at the first wasteful change; with both | 1.04%, 1.24%, 0.69% | 0.85% |
| The second of these, and no host is ever left | 1.56% | 0.85% |
| The budget for searching again grows with the time that a settle covers | **1.77%** | 0.75% |
| No doubled margin after a widening | 0.70% | 0.75% |

I had expected the last but one to win, since a put-off costs a reset. But putting off is what lets a host catch up. Leaving a late host, which 513 blamed, also does more good than harm.

**Kept:** a query that is put off while its matches were closing in drops its far parts, and starts again from its own box. If that was wrong, it costs one widening.

| New seeds, at 1.5 times | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|
| Late without | 0.63% | 0.76% | 0.48% | 0.40% | 0.39% |
| Late with | 0.24% | 0.61% | 0.31% | **0.58%** | 0.21% |

The gateways took 5 to 24% less in all five. That does not make `shortage` fresh. While the cars vanish, four regions must do 300,000 searches in a second, each on one thread, and no order of them changes that.

## A first try

A gateway remembers how far queries nearby had to look. It kept that by the whole query, so riders who each exclude other cars, or look to another time, never shared a guess. It now keeps it by the filter, the limit and the power of two of k.

In the replay of all of `mixed` 9501 at 0.12, widenings fell from 34,600 to 24,100, and parts from 128,000 to 110,000.
