# Closing format 5

The logs of formats 1 to 4 hold one shard's rows, and a digest of the table after each step. That would have missed most of format 5. A step now acts without rows: it prolongs claims after an outage, scans for fences, fires their timers and sweeps deleted spaces.

| Option | Result |
|---|---|
| Add fields and late writes to the old log | Not built. It has no steps, no catalog and no events. |
| Rely on the data folder | Not enough. Its log has about a hundred chosen writes, and none meets a limit. |
| **Record whole steps and batches, and take them as a node does** | f181bd39. The digest also covers outcomes, events and the table's weight. |

The log has 200 steps, with two recoveries, outages, a clock gap, handles, spaces and four checkpoints. The old recorder drove a release's package by reflection, since those logs were made after their releases. It is gone, and its logs are replayed as before.

Forty other seeds were recorded and replayed once. In each, every copy that began at a checkpoint agreed with the one that took all steps.

A folder's events are kept for a day, so the fixture's node keeps them for fifty years. `FormatsTest` also passed with the clock set 800 days ahead.

The folder is of one node that was never recovered. So the file `succession`, and a Raft log with several voters, have no fixture of this format.
