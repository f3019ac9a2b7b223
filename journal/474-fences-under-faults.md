# Fences on real processes under faults

Until now only the simulation had checked each event through faults. These runs did so over HTTP, with an oracle that shares no code with the product.

## Method

Four writers sent reports, up to five at once, with marks and removals for 640 objects, and retried each until it had an outcome. Four of 21 fences were changed all the time.
Each report also changed a tag that one of eight wide fences filters on. Their events show whether a report with a lost reply had applied, and must agree with every reply that came.
From those writes the oracle works out each event's kind, reason, place, time and snapshot. One fence had both waits, and its events were checked only against bounds.

Two readers resumed at random nodes. A third read all at the end, when no disk of the start was left. `forward` was killed every 35 s, and its webhook failed 3% of the posts.
All four had to get the same lines in the same order, and `members` had to follow from them. An event taken out of a record was caught.

## Results

Three to five nodes shared two cores of a busy machine, so these runs say nothing of speed. Each had a kill, a pause, a cut, a kill of all nodes, old disks for all in turn, and added and drained nodes.

| Further faults | Writes | Unknown replies | Events | Wrong | Repeated by `forward` |
|---|---|---|---|---|---|
| All disks emptied in turn, and one while all nodes were down | 26,457 | 794 | 75,716 | 0 | 896 |
| Two kills while a copy was being refilled, and all nodes replaced. The last drain command failed to connect, so that node was killed undrained. Then one disk was emptied while all were down. | 142,381 | 2,999 | 350,040 | 0 | 1,617 |
| All disks emptied in turn, with both fixes below | 41,439 | 859 | 114,241 | 0 | 370 |

A first try of the second run ended in an error of the script, and left no record. The first two runs did not yet check where an object is at its dwell.
With that check, 79 of the first run's 535 dwells are wrong, and none of the third's 454.

Two faults were found and fixed: [a dwell after leaving](bugs/bug-dwell-after-leaving.md), and [a reader that passed over the oldest events](bugs/bug-oldest-event-passed-over.md).

On one node, names, versions, reasons, `cross`, bad input, roles, 410, the warning for a late forwarder, an outage and a restore all worked as documented.
A heap of 3 GB took 528,561 circles, and refused the rest. It had them all 10 s after a restart on two cores. A million were not reached.
