# Results that stay stale after a burst

Nothing was changed. The cause is not found, but three guesses do not fit the runs that were traced.

## The problem

`benchmarks/local --scale 1 --warmup 40 --seconds 36 --scenario overload --burst 5 --seed S` ran on a quiet machine with 32 cores.
The bench does not retry, and each object reports again within 2 s. So [debts](325-debts.md) should keep results stale for 2 s after the
last failed write, and no longer. But two of three runs with debts were never fresh again in the 12 s after the burst.
The first two builds ran in turn. The traced build came later, and is 6b05cc10 with counters, under one lock, that each node printed every second.
None of its five runs was such a bad one. No simulation was tried.

| Build | Seed | Stale share after | Fresh again, ms | `unknown` after | Applied in the burst, M/s | Withheld by the host, s |
|---|---|---|---|---|---|---|
| 1cdd3ac7 | 43720 | 0.34 | 9,000 | 0 | 1.72 | 32 |
| 1cdd3ac7 | 43721 | 0.15 | 4,800 | 0 | 2.24 | 0 |
| 1cdd3ac7 | 43722 | 0.40 | 6,100 | 0 | 2.65 | 0 |
| 93e45776 | 43720 | 0.88 | never | 1.44M | 2.70 | 0 |
| 93e45776 | 43721 | 0.39 | 6,300 | 0 | 2.42 | 0 |
| 93e45776 | 43722 | 0.94 | never | 0.56M | 2.36 | 68 |
| Traced | 43720 | 0.23 | 5,800 | 0 | 1.90 | 21 |
| Traced | 43721 | 0.51 | 7,400 | 0 | 1.68 | 13 |
| Traced | 43722 | 0.55 | 7,500 | 0 | 1.87 | 52 |
| Traced | 43720 | 0.39 | 5,800 | 0 | 2.03 | 7 |
| Traced | 43722 | 0.44 | 6,000 | 0 | 2.01 | 1 |

## The guesses

| Guess | What the five traces show |
|---|---|
| Waiting debts drain slowly | In the burst they waited up to 6 s, behind some 1,900 unpaid ones. But the last unpaid debt was seen two seconds after the last refusal, counted in whole seconds. |
| Debts for tags that changed back are never paid | No debt stayed unpaid beyond those two seconds. |
| Stamps make debts that have no name | They came in one second of one burst, for a way of 0.6 s. No debt was dropped for room. |
| The window of `until` seals logs that are only slow | Not traced. At most 143 requests a run were seen to fail once let in, all in the burst. |

In the burst the hosts fall up to 6 s behind, and the gateways then let next to nothing in for three or four seconds in a row.
Such a spell can outlast the burst: 0.004M to 4.4M writes were refused after it, and results are stale for 2 s more.
The bench found results fresh again only about 2 to 6 s after the last unpaid debt, so debts did not set that time.

## What is left

Both bad runs, and no other, had `unknown` writes after the burst. Results are rightly stale while writes go on failing.
So the question is why those writes failed.
It may also be that a commit between 93e45776 and 6b05cc10 removed the cause, or that the counters hid it.
In the last run a node rebuilt its 12 regions at about the end of the burst, since no copy of a shard still had the changes that they needed.
