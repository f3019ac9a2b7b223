# A dead host was not left if its boxes had just been redrawn

**Found** by seed 900873 on 319440bd. A query was stale for over a second after a node was lost.

**Cause.** A gateway judges a host only against its twins. A region whose box has been divided or joined has none, so a host with only such regions was never avoided. Running queries left it at the slow pace of any redrawing. One that was starting there waited until the region was dropped.

**Fix.** Such a host is compared with the hosts of the boxes that took its place. That seed passes with the fix, and `TwinsTest` has the scenario.

**Cost.** None.
