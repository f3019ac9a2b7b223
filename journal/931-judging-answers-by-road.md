# Judging answers by road

Four judges need the definition: unit tests, the simulation, `starling verify` and the bench. It is written once, in `roads.plain`, which reads lists of streets and never a map's file. A test keeps it from the search code.

| Question | Options | Chosen |
|---|---|---|
| Which way does it search? | Forwards from each object; backwards from the rider | Both. Forwards is the more independent, but takes a whole town for each arc, so the bench and `verify` go backwards. `TreeTest` holds the two and the server's tree against each other. |
| How does a record of `verify` know its maps? | A copy in the record; the map's name | The name gives the place and the seed of two random towns. |
| Is `verify --roads` the default? | Yes; no | No, since it needs an admin and level 7. |
| How does the bench's fleet obey one-way streets? | Mark only streets that no route drives both ways; drive loops | Loops. Three lines in eight are one-way, but for those that would trap a driver. The other scenarios report as before. |

The loops gather the fleet a little more, so `roads` has 10.2 million members at the full load, just over the limit for a fair one.

The bench's test tells a missing member and a cost that is off by 1 ms from true answers. No bug was planted in a node to try `verify --roads` or the simulation's seeds by road.

The first 148 random seeds by road checked 949,482 answers, with 1,598 faults and repairs. One seed failed, and it was [a real bug](bugs/bug-new-leader-denies-the-maps.md).

## A killed node and a replaced map, on real processes

`benchmarks/faults kill:regions -- --scenario roads --replace-map`, measured for 20 s. It kills one node, and never ran at the full load.

| Where | Load | Checked | Wrong | Stale |
|---|---|---|---|---|
| Two cores of a machine with a load average of 140 | 0.5% | 8,505 | 0 | From start to end. Writes failed from the first second, long before the kill, so it says nothing of recovery. |
| The quiet lane's 12 cores | 6% | 19,551 | 0 | For 225 ms at most, and fresh 0.7 s after the kill. No write failed. The waits were missed, also before the kill. |

In the second run, the map was put again about 4 s after the kill. From then on a few results were stale, for 32 ms at most, and the 99th percentile of freshness reached 67 ms, against about 30. The bench does not print when the new map took over, so I cannot say that it was the cause.

Eleven further seeds, after the mend, checked 43,541 answers and passed.
