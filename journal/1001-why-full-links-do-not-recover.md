# Why full links do not recover

`ShortageTest` caps all links so that the busiest is 80% full, pauses one of five nodes for 3 s, and wants fresh results 3 s later. It fails with long rounds ([980](980-rounds-that-follow-the-load.md), K106). **It still fails, and nothing was changed.**

These are runs of its seed. Each cell is the p99 of freshness in seconds, and the sieve's questions and answers in kB a second. Before the pause, all traffic together is 1,800 kB a second.

| | As the pause ends | 3 s later | 4 s later | 8 s later |
|---|---|---|---|---|
| As it is | 1.7, 173 | 2.3, 1,796 | 2.6, 1,992 | 5.9 |
| A question is repeated only after its answer, or after 500 ms | 1.7, 35 | 1.8, 478 | 2.1, 638 | 4.4 |
| No questions | 1.7, 0 | 2.3, 0 | 3.1, 0 | 6.3 |

Three things stand in the way:

1. **The pause leaves a backlog of 1.7 s,** since four nodes carry what five did. With a fifth to spare, that would take about 7 s to drain.
2. **The leader's link is the full one.** It carries a quarter more than the others, and was full while they had room. Its own log was then sealed, which failed more writes.
3. **The sieve repeats a question after 20 ms,** though an answer takes far longer on a full link. It then sends more than the whole load does. Its limits are in bytes, so they weigh a hundred times as much in this test as at the full load.

The second row mends only the third, and the test fails as before, so it was not kept. To pass, writers would have to avoid a gateway whose link is full, or drop reports that a newer one replaces while they wait.
