# Fresh seeds after flow control, and a check of the changed tests

The machine was overloaded, so there were few seeds, and only the usual 40 ran after the last fix.

| Code | Seeds from | Run | Failed |
|---|---|---|---|
| 73bc87fa | 3000000, 3100000 | 422 | 4: [a rest of days](bugs/bug-paced-feed-rests-for-hours.md) and [an ended feed](bugs/bug-ended-feed-spoils-regions.md) |
| With those two fixes | 3200000, 3300000, 3600000 | 735 | 1: 3600230 |
| The same, `REGIONS` and `COPIES` | 3400000 | 250 and 81 | 1: 3400181 |
| b5b6ed07 | 3700000, 3800000 | 658 | 3: two of [a stop that ended the spread](bugs/bug-stop-ends-the-spread.md), and 3800315 |

## Not mended

- In 3400181 a fence got a dwell that was already due. A write in the same step, which the oracle did not count as applied, brought the event one step before the oracle expected it. The event was true at its snapshot, and all copies agreed.
  3800315 has a leave 7 ms before the oracle's. It looks alike, and was not traced.
- 3600230 was stale for over 1 s after a loss. A drain had left two machines, so writes probably waited for new copies on the second. The check allows that only if the lost node was alone on its machine.

## Luck

The simulated tests repeat exactly, so each was run with other seeds for its world. The narrow link and the riders of `SlowWayTest`, the slow link of `CatchingUpTest` and `ShortLinksTest` passed with all of ten.
Another 139 cases ran with two. One of `RepairTest` failed once, since it counted images that went to other nodes. b5b6ed07 mends that.

## Workloads that had been widened after a failure

| Test | With the earlier rate | Now |
|---|---|---|
| `ShortLinksTest` | At 5 Mbit/s, five seeds are fresh 1.9 to 7.8 s after the squeeze. The limit is 3 s. | That rate is back, as expected to fail. |
| `SlowWayTest`, narrow link | At 7.6 Mbit/s it is fresh after 8.1 and 9.3 s. The limit is 1 s. | The same. The squeeze takes 6 s again. |
| `SlowWayTest`, riders | 20,397 installs, and 59,800 without the mechanism | The limit of 30,000 stays. |

The likely cause of both misses is the links' least buffers, which have a fixed size. They were not changed.
