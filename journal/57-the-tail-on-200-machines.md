# The tail on 200 machines

## The problem

At the full load on 195 machines, p50 freshness was 38 ms and the p99 of single seconds 85 to 118. Acks had no such tail. A gateway publishes a snapshot when all 180 hosts have reported it, so any one host's pause is everybody's.

## First guess: the waits on the way

Variants took turns every 5 s in one run (`1764fed`). The figures are medians of single seconds, and the answers were not checked.

| Variant | p99 freshness, ms | Ack p99 | Cores |
|---|---|---|---|
| As it is | 90 | 39 | 13 |
| The [timetable](14-one-timetable.md)'s periods halved | 85 | 34 | |
| Two cuts for each feed | 86 | 32 | |
| Both | 81 | 28 | 14 |

They move the whole distribution by a few ms and leave its tail. None was kept: acks already met their goal.

## The cause

Temporary probes logged each step of over 12 ms, and which host held a gateway back. In 25 s there were 21 such spells, and each was a young collection of 35 to 90 ms on a machine with one or two cores. Those nodes had about 12 MB of live data and collected once in 100 s, but there were 170 of them.

Six sets of flags then ran side by side, on 28 machines each, through one run with faults.

| Flags | Young pauses | Median, ms | p90 | Longest | Steps of over 12 ms in 40 calm seconds |
|---|---|---|---|---|---|
| 320 MB young, as it was | 186 | 11.6 | 47.8 | 95 | 21 |
| The same, heap touched at the start | 130 | 4.3 | 11.2 | 18 | 8 |
| 32 MB young | 1,731 | 1.5 | 10.6 | 46 | 0 |
| **32 MB young, touched** | 1,919 | 1.4 | 3.0 | 22 | 1 |
| 16 MB young, 128 MB touched | 4,313 | 1.2 | 2.7 | 60 | 0 |
| ZGC | | | | | 1 |

Most of a pause was the first use of the pages that it copied to, which is dear in a virtual machine. So a node touches its heap at the start, and has a young generation of 32 MB on one or two cores. Single seconds then had a p99 of about 55 ms. ZGC did as well on these nodes, but any of them may become a ledger node, where [a concurrent collector cost a third more](51-collector-and-heap.md).

`up` does not touch the heaps, since three idle nodes would take 3.6 GB.

## Wrong guesses

- Relays on one core were suspected. They used a third of it.
- TCP sent about 20 segments a second again. Nearly all were needless probes for a lost tail, and none came from a loss.
