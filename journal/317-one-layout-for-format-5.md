# One layout for format 5

Late tags, the horizon and outages all change what is stored, and so will id handles, fields, fences and spaces. They share one
format, which stays open until it is released, so it has no fixture yet. Only the first section here is built.

## Built

- `DiskFormat.CURRENT` replaces three constants. `RowRule` names each change of meaning, with the format that brought it.
- A copy used to apply a batch of a later format with today's meaning. The first fix stopped the node, and the test that mangles
  messages then stopped one with a format of 29. Now such a batch or image is turned away, and a node stops only if its own log has one.
- The released package of 0.5.0 records the stored log of format 4 byte for byte. The stored folder of format 4 was from before
  the release, so the release's own was added.
- `SlotColumn` keeps a number for each slot beside the records. It costs nothing while unused, and images share its pages.

## Planned

This was a first sketch. [360](360-layouts-compared.md) to 364 replace it.

| Feature | Row | Table and image | Feed |
|---|---|---|---|
| Fields | The flag byte is full, but the ops 5 to 7 are free. One of them announces a second byte. | A third `Versions.Part`, with the record's bit 16. One `SlotColumn` for each name that is in use. They stay out of the shared sets of labels, since each new value would make a set. | Values follow a row that flags them. |
| Id handles | Slot and generation stand for the id. `Applier` turns them into its guess of the slot. | A `SlotColumn` of generations, raised when a slot is freed, so a stale handle is refused. | Unchanged, since keys are slots already. |
| Spaces | One number for each run of rows in an entry, since a request has one space. | A `SlotColumn`, in which 0 is `default`, so old records need no change. The number seeds the hashes of shard, index and horizon. | Sent with the id. |
| Fences | A new op, sent to all shards in one batch. | New kinds of `ImagePart` for definitions, members and unread events. | None. |

Fences must judge every change. Late tags and late removals reach `ShardWatcher.placed` through `Table.tellLabels`, as marks do,
so `ShardWatcher` hears all but the expiry of objects.
