# Large areas: quiet plans, and paced pieces

## The problem

`awkward` has ten polygons that each cover a tenth of the city. At the full load on five nodes (`e9db404`) its p99 freshness
was 3.8 s, and 16% of query-seconds were stale. The trace showed that the load itself was no trouble: the last six seconds
had a p99 of 71 to 89 ms. The time before them, while the regions were still being balanced, was bad.

That run kept no logs, so the cause was read from the design and a profile, in which netting took a sixth of the gateway.
Any split or move under a polygon gave it a new plan. All its regions then gathered their members again, and the gateway put
them on a stream ahead of thousands of other queries' changes.

## Options

| Option | |
|---|---|
| Replace only the parts whose regions changed | The least work for the hosts. It needs a rule for a part's change at each stage of a result. Not built. |
| Let the gateway keep an area's members, and send the difference | Memory for every member, and the hosts still send them all. Not built. |
| A quiet second plan | Two exact results at one snapshot are equal, so the gateway can change plans there and send nothing. The regions only count their members. Built. |
| Credit from the subscriber to the hosts | Would pace the gathering itself. The index would have to pause single queries. Not built. |
| Pace the pieces in the gateway | Holds a result's bytes for a few seconds, as the stream's queue did before. Built. |

## Measured

Both were built together (`e2c4c28`), and other parts of the system changed between the runs too. One run each, at the full
load on five nodes of one 32-core VM; the first had a profiler attached. No answer was wrong.

| | Freshness p99 | First answer p99 | Stale share | Cores | Resident |
|---|---|---|---|---|---|
| Before | 3,789 ms | 6,195 ms | 0.16 | 14.7 | 10.1 GB |
| After | 67 ms | 64 ms | under 0.000001 | 12.7 | 7.6 GB |

## What is left

One second of the second run's warm-up had a p99 of 293 ms. The likely cause is a polygon's first answer: its regions gather
all at once, and the gateway nets their pieces on its one thread. Starting a large area's parts a few at a time would spread
that out.
