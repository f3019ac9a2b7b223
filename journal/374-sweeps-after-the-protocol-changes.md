# Sweeps after the protocol changes

The changes of entries 310 to 336 had not been simulated together. A few seeds had failed, seeds had grown from 9 to about 43 simulated seconds, and two sweeps had ended without a result.

## Why seeds had become slow

The simulated writers gave up half of their refused writes, in every seed and from the founding on. Such a write now [keeps results stale for 10 s](325-debts.md),
and a seed waited that out after most bouts. Meanwhile no result claimed to be fresh, so the oracle had no such claim to judge.

| Option | Result |
|---|---|
| Start the next bout while results are stale | Not built. Most faults would strike while freshness cannot be judged. |
| Never give a write up | 9.9 simulated seconds a seed, but no debt would ever lapse. |
| Always give some up | 29.9 s a seed, once nodes that stand by passed their writers on. |
| Do so in one seed of eight | Chosen: 12.4 s. |

To make up for it, every seed now checks that a write did not apply before its first attempt that was not refused. As a test of that, gateways were made to say `refused` for
requests that they fail as `unknown`. Of 60 seeds that give writes up 3 caught it, and of 60 that do not, 4. The numbers are small, but show no loss.

A sweep printed nothing until its end, and a cold one on five busy cores finished no seed in 34 s. Its profile showed ordinary work and no hang. With the first compiler alone, four seeds ended in 14 s,
which points at code that is still being profiled. A sweep now starts with three seeds at once, asks for huge pages, and prints its totals when it is stopped. What each of these gains was not measured, nor was steal.

## The failures

| Seed | Complaint | Cause |
|---|---|---|
| 1049 at 7243b35b | Stale for over 1 s | [A fault of the product](bugs/bug-new-loss-while-copies-move.md), now fixed. |
| 5084 at c2096fcb | A shard committed in one place | The check was wrong. A sole voter sent entry 526 to a new voter, and it was judged by the copies of step 681. Commits are now checked as they are made. |
| 100110 and 100120 at ef2328f0 | Live writes never apply | The simulated nodes that stood by refused writes, where real ones pass them on. a0e74a82 had mended that. |
| 1 at 6cd02589 | A drained node has duties | The simulated operator missed that a resting node's drain was refused. The public port makes an error of that reply. |

## Looking for stalls

A seed may wait 20 s for recovery, which could hide a stall. So every wait of over 5 s was printed for 6,401 seeds that give nothing up. There were 31, and none was for a debt.
In 29, copies had yet to be spread over machines or zones again, and in the one that was read they moved steadily. In two, copies were not up to date.

One of those two was traced (301196, in the second run below). A node woke from a pause and answered dozens of old requests for images. Each late answer doubled the askers' patience, up to its limit of 5 s,
so they were that slow to repeat requests that a partition had lost. This delays repair by up to 5 s, and is not fixed.

## Counts

All seeds were fresh. In these runs 6 of every 25 were ambushes, one of each kind.

| Commit | Seeds | Failed |
|---|---|---|
| a0e74a82, with the new checks | 2,956 | 0 |
| a43ccab5, with the fix for 1049 | 3,995 | 0 |
| 68dddc73 | 1,555 | 0 |
| 6cd02589 | 1,750 | 0 |
| 3212966d | 3,552 | 0 |
| 3212966d, without the aimed ones | 1,711 | 0 |

## The last sweeps

Two later sweeps each had one failure, and both are open. Neither lost a write or gave a wrong answer.

| Commit | Fresh seeds | Failure |
|---|---|---|
| 3212966d | 6,254 | `704027 1 COPIES`: "m2 got most votes". Drains had left two machines, one went away, and a new one replaced it. The check counts three machines from the list of voters in between, so it is probably too strict here. That is not confirmed. |
| 319440bd | 1,319 | `900873 1`: among 12 nodes, a stream stalled for over 1 s after a loss, while regions were being redrawn. Not traced. |
