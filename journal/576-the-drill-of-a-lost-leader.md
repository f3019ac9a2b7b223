# The drill of a lost leader

`DrillTest` allows a lost leader of five no stale result, and writes of 500 ms. **It fails, and the cause is not known.** The test is unchanged.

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

## Fresh seeds

On the same commit, 68 seeds passed: 20 of `VOTERS` from 5711000, and 16 each of `LEADER`, `GATEWAYS` and `RARE` from 5712000, 5713000 and 5714000. So few rule out only common failures.
