# The drill of a lost leader

`DrillTest` allows a lost leader of five no stale result, and writes of 500 ms. **It fails, and the cause is not known.** It had passed for a quarter of an hour, on its one seed. It keeps its limits, now asks them of four seeds, and is marked as expected to fail.

The runs below are `cluster/simulate drill 5 lose:leader --seconds 3 --stands-for 1000 --seed N` on b4716995. Each cell has the longest stale spell and the longest write, in simulated ms, and then the cores. Seed 1 takes 6.4 cores when calm.

| Seed | As it is | The lost leader is sealed at once | Cold code costs nothing extra |
|---|---|---|---|
| 1 | 106, 341, 6.8 | 1,141, 752, 11.4 | 984, 426, 10.7 |
| 2 | 254, 402, 7.7 | 546, 601, 9.2 | 259, 503, 7.6 |
| 3 | 458, 575, 9.3 | 553, 551, 9.6 | 455, 544, 9.2 |
| 4 | 42, 368, 7.3 | 11, 326, 7.3 | 67, 309, 7.4 |

All four seeds miss the limit, so this is no rare race. Real nodes miss it too ([490](490-a-lost-leader-hop-by-hop.md)). In seed 3 the node's return also makes results stale, for 179 ms.

The first guess was the wait for the seal, which comes 145 to 163 ms after the election. The trial sealed the lost leader's log as soon as all other gateways had answered, after 13 to 20 ms. Three seeds got worse, so it was dropped.
The second guess was the model's price for cold code. Without it no seed passes either.

The spells grow with the cores that the survivors use, and either change makes the spell of seed 1 ten times as long. That suggests work which lateness itself causes, such as parts that are started more than once. It has not been traced. The next step is to count the starts of parts in each tenth of a second.

## Real nodes

`benchmarks/faults freeze:leader --after 14 -- --scale 1`, in turn on one 32-core machine, with seeds 56301 to 56303. No checked answer was wrong.

| | 2b4bb6ea | ca298162 |
|---|---|---|
| City-seconds | 0.6, 4.9, 9.9 | 1.8, 4.4, 4.1 |
| Longest stale spell, s | 1.5, 14.7, 15.8 | 2.3, 4.4, 3.0 |
| Longest write, ms | 541, 630, 1,082 | 522, 534, 525 |
| Seconds that the host withheld | 31, 20, 11 | 4, 45, 1 |

The worst spells are shorter, but the city-seconds are within the old range, and above the 0.7 and 1.0 of an earlier build in [490](490-a-lost-leader-hop-by-hop.md). All three runs were stale during repair, from 9 s on.

## Fresh seeds

On the same commit, 68 seeds passed: 20 of `VOTERS` from 5711000, and 16 each of `LEADER`, `GATEWAYS` and `RARE` from 5712000, 5713000 and 5714000. So few rule out only common failures.
