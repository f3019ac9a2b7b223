# Format 5: tables, fences and events

This is a design, in the notation of [361](361-requests-batches-and-handles.md). Only the pages of images and the cost of the print were [measured](360-layouts-compared.md).

## The record

Images no longer hold raw records. So the record is no part of the format, and `TableBenchmark` may still change it.

| Offset | Size | Holds |
|---|---|---|
| 0, 8, 16, 24 | 8 each | The print, `seq`, `epoch`, and the snapshot that applied the report |
| 32 to 47 | 4 each | Longitude, latitude, speed, heading |
| 48, 52 | 4 each | The time to live in µs, and how many ms before that snapshot the fix was. Larger values are in a `SlotColumn`. |
| 56 | 4 | The number of its set of labels |
| 60 | 2 | Its space, as a place in the table's own list |
| 62 | 2 | The state, and bits for: tags, marks or fields behind; has a fix time, wide times, fields, visits |

A report with a handle reads only these 64 bytes. The id moves out, which costs a row with an id one more cache miss.

| Beside the record | Bytes | For whom |
|---|---|---|
| The id | 5 and its length | All |
| The index, with cells of 4 bytes, since the print confirms a match | About 8 | All |
| The versions of tags, marks, fields and the last removal | 8 each. The epoch takes 8 more only if it differs from the record's, so a new epoch must first write the old one there. | Those where that part is behind |
| The report's fields, and the marks' fields | For each of the two, 4 for a shared list of names, 4 for its place, and 8 for a value | Those with fields |
| A visit: the fence's number 4, flags 3, its `enter` event's snapshot 8, shard 1 and ordinal 4, `entered` 8, and a link to the next 4 | 32, and 12 for the object: its first visit, and the downtime at its last report | Those inside a fence |
| A timer: when it is due 8, the slot 4, the fence 4. A delayed leave also keeps its event. | 16 | Visitors that can expire, dwell or leave late |

An id of `rush` thus takes 64 + 33 + 8 + 8 = 113 bytes, against 130 today. Without fields or fences, a report pays one test of the flags and one of the catalog.

**Fields** of a report have a version and follow the rules of tags, late reports and removals included. The marks' fields follow the rules of marks, and keep an id from being forgotten.
Only a new name can be refused for memory, never a new value. `Growth` weighs 16 for a value, and a list of names like a set of tags. It weighs 64 for a visit, but refuses none,
since that would lose an event. Visits thus crowd out new ids and new fences.

## The catalog

Fences, the list of spaces and the forwarders' cursors are the same for all shards. A copy in each table would hold 100,000 fences 38 times on a node.
So each ledger node has one *catalog*. It is treated like a 65th copy, with a checkpoint, an image, a digest and a growth limit, and no table passes the step that it has reached.
A step's common rows apply to it before any of that step's entries.

Each accepted put or delete of a fence makes an *edition*, named by its step and its place in that step. A fence keeps one number through its editions. A table sees the editions up to its own step.
A replaced edition stays until all the node's tables and their checkpoints have judged its successor, and a table's image brings along those that it still needs. A deleted fence's version stays for 30 days.

**Spaces** get their names, limits and numbers in the replicated state. A number is never used twice. The leader has the list written until the catalogs hold its version, and only then answers the put or delete.
A row of an unlisted space is `invalid`. The scan below removes a deleted space's objects and visits, without events, and frees their slots no sooner than 60 s later, since results name objects by slot.
The space is part of the key in the index, the horizon, the keys of marks, follows and lookups.

No table can count a space's ids, and a 64th of `maxIds` for each would refuse a small fleet long before its limit. So gateways decide, and the log records it in column 16.
The leader lends each gateway some of the free places. A row without a hint takes one, and gives it back unless its outcome says that it added an id.
When neither the gateway nor the leader has any, the row goes with column 16, so known ids still move. Such a refusal is no debt.

## Judging

To *judge* an object is to compare its visits with the fences that hold it now, and to write an event for each difference, by rising fence number. One grid of the catalog finds the candidates.
The exact test uses `model.geo` and is part of the format. The grid is not. Each step does this in each table, **also in a replay and without rows**:

1. It expires marks, by due time and then slot, and judges those objects.
2. It fires timers by due time, slot and fence, up to `Step.upkeep` of them.
3. It applies the entries. Before anything changes an object, here or above, that object's due timers fire and it is judged against the editions that it has missed. It is judged again after each change.
4. While there are editions that not all objects have met, it scans the next `Step.upkeep` slots. Each object meets the editions that it has missed, in order, with the reason `fence`.

One lap of the scan serves all editions from before its start, so 100,000 new fences take a few laps. The table keeps the step that all have met, the lap's step and the next slot.
A `SlotColumn` has the step of each object that is further, and is dropped when the scan ends. `members` waits for the lap and for due timers.
The cutter sets `upkeep`, so it can be tuned without a new format.

Timers run on snapshot time less downtime, like marks. But downtime is granted a second after it began, when an `expired` leave would already be written.
So a step also has `served`, the last snapshot at which the cluster is known to have served, and timers fire only up to that.
A report that puts an expiry off does not touch the timer. The timer looks at the record when it comes up, and sets itself again. That does not count against `upkeep`,
since a copy that has loaded an image has no such early timers.

## Events

Their order is by snapshot, shard and *ordinal*. The ordinal counts within one snapshot, shard, space and channel, so it tells nothing of another space.
A gateway reads each shard from one copy, and sends a snapshot's events once all 64 have reached it.

| Cursor, in base64url | Size |
|---|---|
| Its layout, which is 1 | 1 |
| The cluster's id; how often it has been recovered | 8; 2 |
| A hash of the space's number and the channel | 8 |
| Snapshot; shard, or 64 for the end of that snapshot; ordinal | 8; 1; 4 |
| CRC32C | 4 |

A cursor of another cluster or recovery, or from before `Step.events_floor`, gets 410. One of another channel or space, or a damaged one, gets 400.
The leader raises that floor by age and by the fullest disk, so all copies keep the same events.

Each copy appends to files `events-NN-SNAPSHOT`, in the checksummed records of the other files. A record ends with a step, at 64 KiB or at a checkpoint. Until then readers get its events from memory.

| A record of events | Size |
|---|---|
| Its format | 1 |
| It has all of the shard's events after this snapshot, and up to that one | 8, 8 |
| A legend, and the number of channels | v for the number |
| For each channel: its space, its name's length and bytes, and a run | v, v |

An event has columns 2 to 5, 11 and 12 as in a write. Column 0 is the event (enter, leave, dwell, cross) plus 4 times the reason (moved, filter, expired, removed, fence), each from 0.
Column 13 is a list with the fence's name, and 17 to 19 are the snapshot, `time` and `entered`. Ordinals are counted in reading. Ids and names are spelled out, since events outlive slots and fences.
I estimate 55 bytes for an event, so 100,000 a second add 8 bytes of disk to each report of `rush`.

Events are not synced in each round, because the log can make them again. Three rules make them as durable as the writes:

- **A copy lets go of a batch only when it has synced that step's events.** So a checkpoint syncs them first. A stranded copy fetches the events of the steps that it skips before it installs an image.
- A restart cuts the files back to the checkpoint's snapshot, and the replay writes the rest again. A copy that a digest finds wrong cuts them back to its last good digest.
- A copy answers only for snapshots that its records cover without a gap. It fetches older or damaged ones from a peer, as repair. The manager drops a copy only once two others cover all that it does.
  If no copy that is up covers a cursor, the reader waits. If none is left that does, it gets 410.

## Checkpoints and images

They remain one series of `ImagePart`s. A page becomes a legend and one run, with a row for each of its 256 slots.

| Column | In a page |
|---|---|
| 0 | The state. A free slot has nothing else. |
| 2 to 12, 14, 32 to 63 | As in a write, with a derived speed as its complement |
| 15 | An `ObjectExtras` message, with the marks' fields and the visits with their waits |
| 17, 18 | The snapshot that applied it, and the number of its labels |
| 19 to 26 | `epoch` and `seq` + 1 of the tags, marks, fields and last removal, where they are kept |
| 27, 28 | The step whose editions it has met, and the downtime at its last report |

A restored object's expiry need not follow from a time to live, so column 8 is here the expiry less the time from which the report's age counts, and may be negative.
The head gets the scan's three numbers, a running hash of all events, and the last one's snapshot, so a shard without events needs no file. Prints, the index and the timers are built anew on loading. The digest gains spaces, fields, visits and that hash.
Old pages load into `default`.

The log should level off at three times the images' size, and not the tables'. Otherwise the smaller rows would make a restart replay 30 reports for each object, where today it is 5. This way it is 11.

A backup lists spaces and fences before objects, and becomes format 4 if 3 has been released by then. A restored visit keeps `entered` and its place in the order, and makes no `enter`.
If the object has reported first, its visit takes the earlier place only if it began with that first report.
