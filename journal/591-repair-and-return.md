# Repair, and a node that returns

## Why results went stale at 9 s

Eight timelines at 0.55 of the load or all of it went through a repair. Where anything was stale then, it was at most one query in a thousand, for a tenth of a second or two. No crowd of parts started.
Repair only lengthened the waits, which presumably took a few queries past the limit that needed several rounds to move.

Loading regions doubled the hosts' lateness, and images made it five times the usual. Their pace of 20 MB a second no longer held anything back, and applied only after the first three.
So twelve began at once, and all 38 were loaded within 1.3 s, with pauses of 30 to 47 ms on every node. The target allows a minute.

A node now begins one image at a time, at 4 MB a second, and rests at most half a second for one, as before.

| At the full load, in turn | Hosts' lateness in ms at 8 s | In the worst second of repair | Stale |
|---|---|---|---|
| 55b1d4cd | 21, 14 | 36, 81 | No, yes |
| Paced | 16, 12, 8 | 64, 27, 16 | No, no, no |

The host withheld 83 to 257 s from each, so that is weak evidence. A starved run at 0.55 with the new pace still had a few stale queries, as it had before its fault.
The price is time: an empty node's 38 copies of a full fleet take up to 20 s.

## A node that returns

In the drill, the return after 3 s made writes take 100 to 200 ms for over a second, and sometimes got a healthy host left. A list of the largest messages showed two causes.

| Cause | Change |
|---|---|
| The returned host caught up at full speed, on the threads that feed the others. | A lone late host was paced only on full links. It now is whenever its source feeds another host too. |
| The returned ledger had missed the end of its sessions, and sent seconds of old changes. | A host ends such a session again as soon as it brings nothing new. |

| Stale ms after the return, four cores | Seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 16 | 0 | 545 | 702 | 166 | 0 |
| Paced | 0 | 0 | 870 | 0 | 0 | 0 |
| Both, with the client's last changes of [590](590-what-a-lost-leader-sets-off.md) | 0 | 0 | 0 | 0 | 0 | 0 |

Pacing makes such a host late for about 3 s longer. That matters only if its boxes have no twin.
