# One-shot queries that widen

Eight of ten fresh seeds of `mixed` missed the waits on 0.8.0, each by the p99 of one-shot queries. That was 12 to 22 ms above the p99 of acknowledgements, and 1 and 5 ms in the two that passed.
**The cause is that about one in ten must widen, and each widening takes a round.** A bolder first reach now spares two thirds of those. A design that made widening all but free lost to the rule of one message for each cut.

## Method

Three nodes and the bench shared five cores of a crowded machine, at a scale of 0.04 and without the optimizing compiler. A trial build logged each one-shot query's placings. Each row is one run of 3,000 to 5,000 queries.
The counts repeat well. The times do not, so each stands beside the acknowledgements of its own run.

| Load | Design | Placed again, % | Parts a query | One-shot p99, ms | Ack p99 |
|---|---|---|---|---|---|
| `mixed` 24479, with fleets | As it was, twice | 14, 16 | 1.8, 1.9 | 68, 86 | 30, 50 |
| | Three times the guess | 10 | 2.0 | 89 | 57 |
| | That, and prompt answers | 10 | 2.0 | **54** | 53 |
| `mixed` 24477, with common tags | As it was, in a run that was 12% stale | 10, of which 3.5 for the read barrier | 1.4 | 142 | 96 |
| | Three times the guess | 2.4 | 1.8 | 62 | 50 |
| | Prompt answers | 6.3 | 1.4 | **34** | 37 |
| | Both | 2.3 | 1.6 | **33** | 33 |
| `fleets` | As it was | 11.7 | 1.5 | 70 | 38 |
| | As kept, but a stranger's reach halves, twice | 6.2, 5.4 | 1.6, 1.5 | 70, 60 | 36, 35 |
| | As kept | 3.7 | 1.6 | 61 | 41 |

The rows with three times the guess also doubled each blind widening, which was not kept. Five more runs of 24479 were over 20% stale from their cold start, with every design and with none, and say nothing.

## Prompt answers, which lost

Orders leave a gateway at a cut, and results leave a host with a snapshot. In f3d576fd, a part that a call waits for had a flag. Its order left at once, and its host sent a frame as soon as it had started it. Hosts that were short of time were not asked, and a host of 0.8.0 ignores the flag.

One-shot queries were then as quick as acknowledgements, however often they widened. Their median fell from 19 to 15 ms too, since a first order often comes just after the host has sent its frame. The nodes sent up to 10% more messages.

But large clusters rest on each host having one message from a gateway, and one to it, for each cut. `QueryGatewayTest` holds that rule, and would have had to be loosened. So 4d62b4f4 takes the design back. It was not run at the full load, nor on many machines, which is where its cost would show.

## A bolder first reach, which is kept

A one-shot query's parts end with their first results, so a needless one is cheap. When no mirror takes it, its first reach is three times the guess for its filter, from any size of cell.

That did little for fleets, most of which are asked for too seldom to have a guess. Such a *stranger* takes the most that strangers have lately needed. That fades by a tenth with each, where halving left over 5% to widen.

Standing queries, queries by road, and all queries while the cluster is late keep to the plain guess.

## What stands in the way

A p99 still lies among those that widen while they are over 1%, and at 3.7% it is a round above the acknowledgements'. To reach 1%, most strangers would need a part in every box.
Mixes whose acknowledgements take over 50 ms miss the waits anyway.
