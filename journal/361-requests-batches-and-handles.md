# Format 5: requests, batches and handles

This is a design. [360](360-layouts-compared.md) has the measurements behind it. In this entry and the next three, fixed numbers are little-endian,
sizes are in bytes, and *v* is a protobuf varint.

## One encoding for rows

Requests, batches, feeds, images and events all use it. A *legend* describes the columns once for a message. A *run* is some rows that can be read with the legend alone.

| Legend | Size | Meaning |
|---|---|---|
| Mask | v | The columns that any row has. An unknown bit makes the message unreadable. |
| For each of those: head | 1 | The bits of a code, from 0 to 56, or 64. Add 128 if some rows lack the value; their code is all ones. |
| Exponent | 1 | From 0 to 7. It is left out if a code has 0 bits. |
| Base | v, zigzag | A value is base + code × 10^exponent, modulo 2^64. So a value that all rows share costs a row nothing. |
| Decimals | 1 | Only for a field's column. The double is the value divided by 10^decimals, up to 9, or with 255 the value's own bits. |
| Dictionary | 1 | The number of texts, and then each one's length (v) and bytes. They count from 1. |

| Run | Size | Meaning |
|---|---|---|
| Rows; the tail's length | v; v | |
| Codes | Rows × stride | A row's codes follow in column order from its lowest bit. One of 64 bits starts at a byte, and so does each row. |
| Tail | | Row by row: the rest of its id, its tags, its field names, its payload |

| Column | In a write | Column | In a write |
|---|---|---|---|
| 0 | Kind | 10 | The space's number. `default` has none. |
| 1 | The slot, in place of the id | 11 | How many bytes the id shares with the run's last id |
| 2, 3 | `epoch`, `seq` | 12 | How many more it has |
| 4, 5 | Longitude, latitude in 1e-7 degrees | 13, 14 | The lists of tags, and of field names |
| 6, 7 | Speed in µm/s, heading in 1e-7 degrees | 15 | The payload's length |
| 8 | Time to live in µs | 16 | 1 if the row may not add an id to its space |
| 9 | Fix time in ms | 32 to 63 | The fields' values, in the order of their names |

Columns 17 to 31 belong to feeds, images and events. A *list* is sorted, and each item is encoded as a `Member`'s tag or mark is today.
A text of the dictionary is one item, or a whole list's items in a row. A list's code is its number there, or 0. After 0, the tail has the count of items (1), and for each its number (1), or 0 with its length (v) and bytes.
An empty list clears the tags or fields, and a row without the column leaves them. An encoder uses decimals only if every value comes back bit for bit, and takes -0 as 0.
The prototype has neither fields nor payloads, and numbers its columns differently.

## The client's request and reply

`WriteRequest` gets `bytes packed` in place of `writes`. It is a legend and one run, in the caller's order, with whole ids. Columns 1, 10 and 16 are forbidden, since the gateway
sets those. The kinds are report (0), removal (1) and *other* (15), whose payload is an encoded `Write`. The library sends as *other* whatever it cannot pack, such as a mark or a NaN,
so that errors stay the same. It rounds with the same code as the gateway, or a retry over JSON would be `superseded` and not `duplicate`. The gateway still checks every value.
A broken run fails the request, and a bad value only its row.

The usual reply stays `all_applied_at`. Otherwise `WriteReply.packed` replaces the two lists with groups of a count (v), an outcome (1) and the snapshot less that of the
group before (v, zigzag). Details stay as they are.

A node of 0.5.0 would skip the unknown field and acknowledge nothing. So replies name the highest `packing` that the node reads, and a library packs only after it has seen that.
It already waits for a first reply on each stream.

## A batch

`WriteBatch` keeps its writer, number, format, limit and mask of shards. `legend` replaces `dictionary`, and `common` and `catalog_limit` are new. Each node gets the legend, the common rows,
and an *entry* for each of its shards. An entry is a check (8), if the legend has column 1, and then a run.

| Kind | Goes to | Columns besides kind and space | Payload |
|---|---|---|---|
| 0 Report | Its shard | Id or slot, 2 to 5, and any of 6 to 9, 13, 14, 16 and the values | |
| 1 Removal | Its shard | Id or slot, 2, 3, 16 | |
| 2 Mark | Its shard | Id, 8, 16 | `Mark`, which gets sorted lists of fields to set and to drop, and `where` in its filter |
| 3 Restore | Its shard | Id, 16 | `StoredObject`, which gets both sets of fields, their version, and its visits |
| 4 Forget | The shard that it names | | `Forget`. It frees only ids of its space. |
| 5 Put a fence | Common | | Name, version, channel, filter, waits, `cross`, and the shape in 1e-7 degrees |
| 6 Delete a fence | Common | | Name, version |
| 7 Spaces | Common | | A version, and the numbers of all spaces that exist. It serves both put and delete. |
| 8 A forwarder's cursor | Common | | Name, channel, version, and the cursor, or none to retire it |

Common rows are rare, so `common` is a list of protobuf messages, each with its space. They change the node's [catalog](362-tables-fences-and-events.md#the-catalog).
The highest version wins, and within a forwarder's version the latest cursor. So a repeat or a late copy changes nothing.
A mark without fields keeps the very bytes of format 4, because a hash of them tells a retry from another use of its key.

## Handles

A handle is an object's slot in its shard, and never leaves the cluster. An id's *print* is `IdBytes.longHash` with the seed `space << 32`.
It picks the shard as today, so `default` keeps its shards.

**The gateway keeps hints.** A hint is 12 bytes: a 64-bit hash of space and id under the gateway's own secret, the slot in 25 bits, and the time of its last use in 7, in units of 8 s.
For each report or removal that came with an id and was `applied`, the outcome tells the slot (v). Any other outcome drops the hint, and so do 15 minutes without use.
Hints have a share of the node's memory, and are never stored. A row without one goes with its id.

**The copy checks them.** The check starts at 0, and for each row with a slot in turn becomes `murmurHash3(check + print)`, with that hash's 64-bit finalizer.
The gateway works it out from the ids that the caller sent. Just before an entry applies, the copy works it out from the records in those slots.
It also tests that each slot is in use, and is of the row's space. If all agrees, each row means just what it would with its id. If not, none of the entry's rows with a slot applies.

| Question | Answer |
|---|---|
| Can a stale handle move another object? | The slot then has another id, and the check fails. It would take a wrong hint and also a collision of 58 bits of an unrelated hash. That belongs among the assumptions in `docs/promises.md`. |
| Can it reach another space? | No. Callers cannot send slots, the gateway takes the space from the token, and the copy compares it exactly. |
| Where are the generation and the cluster? | The check replaces both, since it compares the ids themselves. It also holds after `recover`, on old disks, and against a bug in the hints. |
| Images, checkpoints, replay | Slots and ids are in them already, and alike on all copies. So every copy and every replay gives the same verdict. |
| Restore | It goes by id and moves no id to another slot. |
| Forgetting | Only an id that has been gone for 60 s is forgotten. Beats tell of batches with a forget, and each cut's notice has the last snapshot that committed one. A gateway counts its own forget from when it sends it. A hint is void unless it was used within the 48 s before that, or since. So a working fleet keeps its hints. |
| The outcome for an unknown handle | `refused`, with no wait. The gateway drops those hints, so the retry goes with ids. This takes a forgotten id that returns within a round or two of the forget, and costs the other rows of one entry a retry. |
| Debts | The gateway keeps each request's ids until it has answered. A debt is a legend and one row with its id and space. A row refused by the check becomes a debt, unlike one refused for a limit. |
| Digests | Hints are no part of a table. A copy whose slots differ fails checks that the others pass, which the digest finds, as it covers slots. |
| Growth limits | A row with a slot adds no id. Its tags and fields are weighed as with an id. |

The gateway does not send such rows again by itself. Their batch is committed, so pongs have already counted them as covered, and later writes of the request may have applied.

Hints start cold. If five gateways get reports at random, a third still go with ids after 10 s, and 1% after 40 s. Such rows take 38 bytes, which is about half of today's.
A library that sends each shard to one gateway warms them in one report, and each gateway then keeps a fifth of the hints. That needs no change of format.

## What flow control can rely on

- A batch has at most 256 KiB, 8,192 rows, and 1 MiB with its lists spelled out. A dear row counts ten times. Bytes alone are no bound, since equal rows take none.
  Any row fits, given at most 32 fields and 16,000 corners for a fence.
- A larger request is cut, in order, into successive batches, and gets one reply. If a piece is refused, so are those after it. `Congestion` and the allowances for large requests can then go.
- A batch is encoded once, and kept as bytes until it is answered. Today it is laid out anew for each send, which would now differ with the hints. Only the requests of a void batch are encoded again, for the next log.
- A part's *charge* is its bytes plus 16 for each row, which both ends can read from the heads of the runs. A ledger node grants credit as a total charge since the connection began,
  so a lost or repeated grant does no harm. A sender may start a batch while it has any credit left, so a small window cannot block it.
- `WriteReply` grants a client credit in the same way. A packed request is held to the limits of a message as if it were spelled out.
