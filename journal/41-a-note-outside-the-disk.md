# A note outside the disk

## Problem
A cluster is founded by one node, and grows. That node's data folder is then rolled back to when it was the only voter, and it
starts while it is cut off. It leads alone, and what it acknowledges is lost. [Earlier](07-rare-seeds.md) this stayed an
assumption, with a warning that asked for three seeds. A node that ran on its first flags had no protection.

The old disk cannot be changed afterwards, and silence proves nothing. So the difference from a cluster of one must come
from the flags or from another place.

## Options

| Option | Why not, or what it leaves |
|---|---|
| A cluster of one needs `--found` at every start | Version 0.1.0 says to give it once, so those nodes would not restart. And the flag would stay on after the growth. |
| Admit no second node until the first has other seeds | Closes it, but ends joining a running node, which 0.1.0 offers. |
| A grown founder refuses to start without other seeds | Three voters must all return after a power cut, so a rare loss would become a likely outage. |
| Notice a restored folder by its inodes | Misses block snapshots, and stops a cluster of one that was only moved. |
| **The node notes the growth outside its data folder** | Leaves a machine that is rolled back whole, and one with no lasting home. |

## Choice
The note. It needs no step from the operator, and changes no format. A whole machine's rollback takes the flags back too, so
the old advice did not cover that either. A cluster that grew under 0.1.0 gets its note when its first node is upgraded.

The note holds the index of the roster, not only the fact. A group of two is rightly down to one voter while it replaces the
other's disk, and that roster is newer than the note. The node waits and changes nothing on its disk, so deleting the
note is enough to go back to the old disk on purpose.
