# Are late answers exact?

Requests, batches, feeds and results were all rebuilt, and one overloaded run of `fleets` on 3292b671 had counted [a wrong answer](421-compact-reports.md) whose details were lost.
This is an independent check of the promises under [Exact](../docs/promises.md#exact), and that snapshots never go back.

## The wrong answer

Five nodes ran in three zones. They were paused at random for 50 ms to 13 s, killed, or had their links capped at 15 to 70% of the need, and the bench was paused too. Each run drew some of these faults.
The bench sampled up to ten times as many answers as usual. The machine was overloaded several times over, so the stale shares say only how late the checked answers were.

| Build | Load and scale | Runs | Stale | Checked | Wrong |
|---|---|---|---|---|---|
| 3292b671 | `fleets` 912 at 0.1, on three cores | 3 | 99% | 256,826 | 0 |
| 3292b671 | The same on eight | 1 | 92% | 252,032 | **8** |
| e67ac496 with the feeds of 578d434d | The same with the same seed for the faults, on eight and six cores | 2 | 73 and 79% | 628,655 | 0 |
| e67ac496 | `fleets` 912 at 0.07 and 0.1 | 3 | 19 to 99% | 1,104,583 | 0 |
| e67ac496 | `shortage` and `awkward` at 0.08 | 2 | 30 and 53% | 857,801 | 0 |
| e67ac496 | `depots` and `ahead` at 0.03 | 2 | 99 to 100% | 284,055 | 0 |
| e67ac496 | `mixed` 7302, 47051 and 47117 at 0.02 to 0.06 | 3 | 83 to 92% | 485,083 | 0 |

The eight wrong answers named four objects, all of shard 26. Three lacked their report of one and the same snapshot, 2.6 s after a box had begun to be split, and the fourth was doubled.
That is what the bug fixed in 65755fe5 does: a loading region takes one shard's slots twice, and the older run undoes a change. Overload keeps it in sight, since the next reports are refused.
So that bug is very likely the first wrong answer too. It is not proved: that commit was not run alone, and the wrong answers came in one run of four.

Reading that code found [a rarer hole of the same kind](bugs/bug-a-run-between-two-gaps.md). The random tests of feeds had all copies apply each cut at once, so a new one lets each lag by itself.
With overlapping runs left untrimmed it fails on 4 seeds of 248, none of them among the twelve that usually run. With the fixes it passed 660.

## What subscribers hold

The bench keeps one epoch and reads only packed results, so another program covered the rest. Its 60,000 objects changed epochs, tags and marks, jumped away and back, expired and were removed.
A quarter stayed away for over a minute while `forget` ran without pause, and then returned through three clients while new ids came. Four tags were held by no object for most of the time.
It watched nearest queries, circles, counts and ids through this Java client, through that of 0.5.0, which reads plain gRPC, and as JSON. Half of the readers stopped for up to 12 s at a time.

In three runs with pauses, capped links, restarts and seals, 622,601 answers matched a full scan of the acknowledged writes, in members, epoch, `seq`, place, tags and marks.
Results large enough to come in pieces, and readers that are late by over 30 s, were not tried.

## Damaged packed requests

Random packed requests with extreme values and up to two damaged bytes went to one node, and the same writes spelled out to another. All 19,980 outcomes agreed.
The 574 unreadable requests ended their stream with `INVALID_ARGUMENT`, or had no write applied. Of 2,732 lookups five differed. The three that were printed had a heading of -180 degrees for one of 180, which is the same direction.
