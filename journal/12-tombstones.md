# How long a removed object is remembered

## The problem

A late report must not revive a removed object, so its sequence number has to stay. But a fleet whose ids keep changing must not grow for ever.
Slots are public as part of an object's key, so all copies must free and reuse them alike.

## Options

| | Against it |
|---|---|
| Keep every id | About 110 bytes on each copy for every id ever seen |
| Free by each node's clock or timer | Copies would differ in their slots and in the outcome of a late report |
| A queue ordered by expiry | Every report renews its expiry, so every report would pay for the queue |
| Sweep as part of applying | An id stays past its time while its shard gets no writes |

This was decided by reasoning. Only the sweep was built.

## The choice

After each entry, a copy looks at the next two slots, one more for every eight rows, and four for each new id. It frees those whose object has been gone for 30 days of snapshot time. A new id takes the lowest free slot.
Without the four, ids that report under eight times each outran the sweep, and the table never levelled off.
The sweep's position is part of the image, so a copy that starts from one goes on exactly as the others do.

An id with marks is never freed. A mark such as `banned` is another service's data, and must still be there when the phone returns after a month.
Claim keys need no such care: whether one has expired follows from the snapshot, so it does not matter when a copy frees it.
