# Rounds that follow the load

## The problem

A round costs the same wake-ups, messages and cold caches whatever it carries. With rounds of 8 ms, five nodes took 3.3 cores for a hundredth of the full load, and their p99 of 30 ms was better than riders notice.

## Options

| Option | |
|---|---|
| A longer round for all | A caller who awaits each reply gets one write a round, so a script would run three times slower. |
| Steer by the measured wait | Lateness would shorten rounds, and so make more work. |
| A budget of short rounds | A caller who awaits each reply uses it up as a stream does. |
| **Long rounds while writes stream in, as long as the hosts' work leaves room** | Built. |

Each beat says when its first and last request came. Where those span a quarter of the round on average, a longer round gathers more (`Inflow`). The length is 24 ms over one plus 2.5 times the median host's busy share, in steps of 4 ms and at least 12 (`Pace`).
The 2.5 is from the slope of the wait in [500](500-where-the-wait-goes.md). A new leader starts with short rounds. So does a leader of 0.7.0, which ignores the fields.

## Measured

`rush` on five nodes, one build whose length was set by a property. One run each, in turn, with under 0.1 cores withheld. Nothing was stale or wrong in the measured time.

| Load | Rounds, ms | Server cores | Library | p50, ms | p99 | One-shot p99 |
|---|---|---|---|---|---|---|
| Full, on a quiet 32-core VM | 8 | 15.0 | 3.1 | 25 | 47 | 44 |
| | **12, by the rule** | 11.5 | 2.3 | 26 | 43 | 38 |
| | 16 | 10.8 | 2.3 | 32 | 59 | 61 |
| A hundredth, on 12 slower cores, 45 s after the start | 8 | 3.3 | 0.16 | 11 | 30 | |
| | **24, by the rule** | 2.7 | 0.18 | 23 | 44 | |

The first row's run had failed writes in its warm-up, and flatters the gain. Three runs of neighbouring commits with rounds of 8 ms took 13.7 to 14.1 cores, so the gain is about 2.3. I had expected 0.5.

The light load misses its target of one core by far. A third as many rounds saved only a quarter of their thread's time, since code that runs once a round is still not optimized after 45 s. The compiler took 0.65 of the 2.7 cores.

## The shared thread

Longer rounds and a cheaper ledger let the ledger fit on the shared thread again, which was then 65 to 72% busy. Three such runs at the full load had a p99 of 56, 61 and 108 ms, two of them under a profiler.
One in which the ledger stayed apart had 44, for at most half a core more. So an actor now leaves that thread at 62%, not 85%.

## What it showed about full links

`ShortageTest` caps the links at the load's need over 0.8. At its hundredth of the load, a third of that need was the rounds' own bytes, which shrink when cuts are late. So the test had far more room than it said.
With long rounds the cap is that much lower, and the cluster does not recover from a pause of 3 s. These did not mend it, on two or three seeds each:

- Keeping rounds long while writes are overdue. It stays, since trouble had shortened them: senders that are held back look like callers who await replies.
- Sending the questions about failed writes as repair traffic. They take up to half of the links.
- Sending no such questions at all. The backlog still grew.

The test keeps the links that it had, and passes on them with long rounds. The tighter links are a second test, which is expected to fail (K106).
The tests of the cutter's timetable, and two of the log's size, keep their rounds of 8 ms through `ShortRounds`.

## Not tried

A length between 12 and 16 ms at the full load. Sending a round's entries to only a majority of the voters.
