# Balancing regions

## The problem

A crowd of 40,000 objects and 20,000 riders gathers on a few hundred metres. The busiest region thread may use at most 1.5
times the mean, the usual waits must hold, and the map must settle afterwards.

## Three rules on the same traffic

```sh
benchmarks/local --nodes 8 --scenario stadium --scale 0.25 --warmup 50 --seconds 40 --crowd-seconds 10 --crowd-leaves --seed 2
```

Each rule ran once, on 22 cores of a shared machine. The spread is of the regions' measured time by thread, from the status
every 2 s. No answer was wrong.

| Rule | Busiest over mean, crowd present | At its worst | New regions | p99 at the stadium: freshness, first answer |
|---|---|---|---|---|
| The map is frozen once the fleet has loaded (commit ef087de) | 1.88 to 1.98 | 2.13 | 0 | 62, 47 ms |
| Counts of objects and queries (commit dceb21f) | 1.19 to 1.22 | 1.35 | 23 | 75, 67 ms |
| Measured time, blended with counts (commit 3f55245) | 1.13 to 1.16 | 1.33 | 40 | 57, 45 ms |

The frozen map misses the spread, but to our surprise it kept the waits: at this scale its busiest thread was only half
busy. Counts do nearly as well as time, with fewer changes, because this crowd costs about what it counts. Time was kept,
since counts cannot see a large k, a large polygon or look-ahead. One run each is too little to rank the waits.

With the kept rule the map went from 36 regions to 41, and was back at 37 within 20 s of the crowd's setting off. Before the
crowd set out the map stood still. When the crowd came over 85 s (seed 3), freshness at the stadium was 45 ms, and the
busiest thread never passed 1.23 times the mean. That run made 26 new regions.

## What went wrong first

On a machine with a load average over 100, the first run had a median freshness of 920 ms, and said nothing about balancing.

The second had a p99 of 288 ms at the stadium, for as long as the crowd stayed, although the regions took only a third of
their threads. The bench numbered the crowd last, so all its 40,000 reports fell due within 77 ms of each round. Commit 707a6c6
spreads them over the round, and the next run, which also had the new split lines, gave 59 ms. That changed the load, not the
server: a crowd that really reports in step will still see the longer waits, and so will the other queries on its gateways.

## Where to cut

The first rule cut at the median of the cost, which runs through the middle of a hotspot. Commit c41841f takes the line
through the thinnest crowd that leaves 30% on each side. With 38 regions and the same seed, the queries that span a border
fell from 10,300 to 8,400 of 95,000. Its first version measured the crowd on both sides together, and so favoured the very
rim of a hotspot. It now goes by the more crowded side.

Regions that split while the fleet was loading stayed small, since two halves merged only below half the limit. At 0.7 there
were 36 before the crowd came, not 38, and 47 in a run of `awkward`, not 57. Seeds and load differed between those runs.

## Hosts with nothing, and hosts that are new

Thresholds on shares left 8 of 989 hosts without an object. A host that has none now takes a region from one that has two, or half of a large one (`d7dc966`). At the full load on 200 machines, all 180 region nodes were loaded, and the busiest thread did 2.2 times the mean.

A node that joined under load got all its regions within a second, before it had compiled anything. Now it may have one, and twice as many every 2 s (`40122b3`). [04](04-many-machines.md) has what that changed.

## The stadium's ten minutes

The first full run, on separate machines (`c7e01a2`), had acks of 62 ms and a worst 10 s of 765 ms. It was not profiled, and neither shows on one quiet machine of 32 cores. Each row is one run of `benchmarks/local --nodes 8 --scenario stadium --scale 0.25`, with a warm-up of 40 or 50 s. Times are p99 in ms. Nothing was stale or wrong, and the stadium's own queries were within 3 ms of the others.

| Options | Commit, seed | Freshness, worst 10 s | Ack | One-shot | First answer | Busiest thread's CPU over the mean | Regions |
|---|---|---|---|---|---|---|---|
| `--seconds 600` | `280da99` with the change of `6d236ec`, 7202 | 27, 43 | 24 | 20 | 26 | 1.16 at the end | 69 to 80, with 45 placed |
| `--seconds 70 --crowd-seconds 10 --crowd-leaves` | `96f198f`, 7201 | 28, 31 | 24 | 21 | 27 | 1.43 on arrival, then 1.12 | 69, 81, and 72 after it left |
| The same | `b5f44bb`, 7203 | 29, 31 | 25 | 21 | 27 | 1.44, then 1.13 | 67, 78, 67 |

`benchmarks/keep-moving` drains one node after another under that load. In two runs of a minute (seeds 7301 and 7302), 253 and 274 regions were placed while 7,800 and 8,400 objects a second crossed a border, and over 20,000 queries spanned one. Nothing was stale or wrong, and the count found all 1,040,000 objects once. Freshness was 42 and 48 ms, and acks took 48 and 51.

[36](36-a-map-that-is-too-coarse.md) tells why a region now splits many ways at once, and [53](53-a-thousand-on-one-machine.md#a-map-that-settles) why a query counts only at its centre.
