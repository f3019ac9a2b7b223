# Pauses at the same moment

## The problem

Collections add about 8 ms to the p99 ([501](501-pauses-and-the-heap.md)). Five nodes pause four times a second in all, for 8 ms each, and every result waits for every ledger node.
The guess was that pauses which overlap would count once, and take 3 ms off the p99.

## What was built

`6f85daf8` has each node collect at the multiples of a period on its wall clock. The period is the longest of 250 ms, 500 ms and so on for which its young generation lasts, so nodes with different
loads still meet. Java cannot be asked for a young collection, so a thread fills the rest of that generation with arrays just before. That took 0.02 cores in five nodes.

## Measured

The runs of [600](600-the-cores-of-a-round.md), with rounds of 8 ms. Most pauses began within 2 ms of the full second, and a few up to 11 ms from it.

| | Moments with a pause, each second | p99, ms | p99.9 | Acks' p99 |
|---|---|---|---|---|
| Each node in its own time | 3.9 | 34.0 | 41 | 26 |
| Together | 1.0 | 37.2 | 47 | 29 |
| Together, with 6 threads for the collector and not 23 | 1.0 | 35.8 | 45 | 28 |
| Together, with 10 threads, and a profiler | 1.0 | 36.4 | 46 | 28 |

It lost in all three, though against a single run, and `b6857d40` removed it.

The likely reason is that one pause a second still meets nearly 3% of the reports, so the p99 stays among those. They now wait for the longest of five pauses, and for five nodes that catch up at once.
The bench's own process also pauses 1.8 times a second. The idea would need pauses that are three seconds apart. It may do better on dozens of separate ledger nodes, where one is always pausing. That was not tried.

The number of the collector's threads did not change a pause's length, and giving the C library's spare memory back every 5 s did not change the resident size.
