# A burst or a replay filled the disks, and no node started again

**Found by** the independent tests of stress and of fences, run by models, on real processes.

**How it showed.** Three disks held twenty times the data. A burst filled all three with log, and every start then failed at its first write. In the other case the replay wrote deleted events again.

**Cause.** Nothing looked at free space. Checkpoints began ten times a second, so the log held at least 6.4 s of any load. It can go only once all copies are saved, which takes room too.

**Fix.** Each sync measures the free space, and `DiskRoom` keeps back the tables' size and a margin, which is an eighth of the disk or 128 MB.

| When | The node |
|---|---|
| The log has half of its room | Saves one copy right after another, ends segments early and keeps no spare ones |
| Only the reserve is left | Tells the gateways that it is full, as for a long queue. Writes wait or are refused, unless the other two copies have room. |
| Half of the margin is gone too | Takes no committed batches or images either, and catches up later |
| It has been full for 8 s | Gives its copies to any node that has room |

A replay makes no events below the floor. Before any actor starts on a crowded disk, `FullDisk` deletes drafts, torn tails and events beyond the quota.
Then it takes turns between saving some copies and taking their rows out of the log, a record at a time. So room for one record is enough.
Folders that 0.6.0 had filled with each of the two scripts opened on the same disks. Those of the burst went from 0 to 90 MB free of 100, in 10 s.

The independent test of disks, run by a model, found two faults in the first version.

| How it showed | Fix |
|---|---|
| Events filled disks that had less free than their quota. A new fence makes them without any batch, and a returning node fetches them. | Events ask for room as committed batches do. Those that find none stay with their copy, which takes no step and is not saved meanwhile. A replay stops there too. Deleting older events instead would lose some that were promised. |
| `drain` and `/settledz` counted a copy on a full disk, and all writes then stopped. | A full disk counts as a stalled one, and its copies are not sound. |

It also noted, from reading, that `FullDisk` ran before a recovery was finished, and could take a copy past its planned step. It now runs afterwards. No test shows that case.

| Option, not built | Why not |
|---|---|
| Delete the log, and then save the tables from memory | All nodes would do so at once, and one power cut would lose everything. |
| Borrow room outside the data folder | In a container that room is not durable, and elsewhere it is often the same disk. |

Three more ways were found by reading.

| Way | Fix |
|---|---|
| A start copied all sound records behind the damage in a file of events, which took up to 16 MB. | It moves them from the end, and cuts off what is saved. Room for one record is enough. |
| A step below level 6 spilled over 60 MiB of events without a look at the disk, and left it full. | It asks before each write. Without room it deletes its drafts, and the node stops with advice. A step cannot be undone, and its events must be kept, so only more room takes that copy further. |
| Another program took the last byte. | The folder has a file `reserve` of 2 MB, which a start on a full disk deletes. |

**Cost.** A disk needs the tables' size and the margin free, beside its checkpoints and events. A crowded disk writes more checkpoints. Where the quota of events does not fit, writes stop until it does.

**What is left.** A disk may have no room for one record and one checkpoint, and hold no byte that can be spared. That takes 0.6.0, which left no reserve, or a program that takes the reserve too.
Every change then overwrites or drops a byte that a replay needs, and a power cut may tear that write, on all nodes alike. So no program can go on safely. The node stops and loses nothing, and a few free MB let it start.

**Tests.** `SmallDiskTest`. `aBurstOfTheSameReportsNeverFillsIt`, `eventsThatFindNoRoomWaitThroughARestartAndNoneIsLost` and `aNodeIsNeitherDrainedNorSettledBesideAFullDisk` failed before, and `aDiskThatWasFilledBlindlyOpensWithEveryWriteThroughAPowerCut` fails without `FullDisk`. `aDiskWithoutOneFreeByteOpens` shows the rest, and is expected to fail.
The three further ways have a test each in `EventLogTest`, `UnboundedStepsTest` and `DataFolderTest`.
