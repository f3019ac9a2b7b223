# Fences at the full load

The goal: 100,000 fences make 100,000 events a second beside `rush`, on at most a quarter more cores and 2 GB more. The waits hold, and an event's p99 is within 100 ms.

## The scenario

I first put the fences where the traffic is, like the queries. At a scale of 0.02 each then made 12 events a second, which would be 1.2 million at the full load. That load was not run at full size.
Spread evenly over the city, the same fences make 110,000, and hold 660,000 visits. That is the scenario `fences`. It has one channel and one reader. An event's time counts from when its report was due.

## Results

`benchmarks/local --scenario fences --scale 1 --warmup 42 --seconds 20 --seed 6402` ran on five nodes and 32 cores. These are single runs, in this order. No answer was wrong, and none of 6.5 million events in each.

| | Cores | Memory | Freshness p50, p99 | Ack p99 | Event p50, p99 | Ledger threads busy | The waits | Withheld |
|---|---|---|---|---|---|---|---|---|
| `rush` | 13.11 | 8.41 GB | 21, 42 ms | 32 | | 47 to 50% | Met | 45 s |
| `fences`, at e82e3b07 | 16.06 | 11.30 GB | 60, 105 ms | 72 | 52, 90 ms | 92 to 94% | Six missed | 62 s |
| With judging counted as work | 15.39 | 10.67 GB | 25, 47 ms | 35 | 28, 49 ms | 76% | Met | 16 s |

So fences take 17% more cores, and **2.26 GB more, which misses the goal**. The host withheld least in the last run, so the cores may be nearer to the second run's 23%.
I did not find out what holds the memory. `FenceBenchmark` shows 0.2 GB of live heap a node, which is half of it.

The worst gap was not the cores. The ledger spreads a step over threads by the bytes of its rows, and fences make a row nearly three times as dear. So one thread was almost full, and got help only when it was rounds behind.
The estimate now grows with the visits for each object. A cluster whose few fences hold hardly anybody wakes no more threads than before.

## The cost of judging

A profile at a scale of 0.3 had 18.6% of all samples in fences: 4.5 in the grid, 1.7 in reading each object twice, and 1.4 in large polygons.
Separate runs of `FenceBenchmark` varied from 554 to 923 ns on the busy machine. So I loaded the versions into one JVM, and let them take steps in turn.

| Each with those above | Median ns a row, in two runs |
|---|---|
| No fences | 171, 185 |
| Before | 589, 592 |
| A bit for each 64th of a cell says whether any box reaches it | 535 |
| A report that is in no box, of an object without visits, is not judged | 514, 529 |
| Large polygons remember which of 256 tiles are wholly inside or outside | 515 |
| A bit for each object says whether it has visits | 542 |

I expected 25 ns from the last, and dropped it. The tiles' gain is within the noise here. What is left is cache misses, spread evenly, on each of three copies.
