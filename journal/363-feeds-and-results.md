# Format 5: feeds and results

This is a design, in the notation of [361](361-requests-batches-and-handles.md). [360](360-layouts-compared.md) has the measurements.

## Feeds

A ledger node makes one legend each time it sends its feeds, so a row is encoded once and its codes are copied for both twins. A message has that legend, with only the texts that it uses,
and the others empty. Then come its pieces, each with a region (v), a snapshot (8) and a run. The contents for a new region are runs too.

| Column | In a feed |
|---|---|
| 1 | The key, which is slot × 64 + shard. A row with nothing else is a leave. |
| 2 to 7 | As in a write, with a derived speed as its complement |
| 8 | The expiry less `reported`. Without it the object never expires. |
| 17 | The piece's snapshot less `reported` |
| 10 to 12 | The space and the id, if the region does not hold the object. Ids share no beginnings here, since each piece has other rows. |
| 13 | Tags and marks, with the id or when they changed |
| 14, 32 to 63 | All fields, with the id or when any changed. The marks' have replaced the report's of the same name. Each kind has at most 16. |

A row always has the whole report, and never a difference from the last. So a host can turn to another copy, and a late host can get each object's newest state once.
Such a row has labels and fields if any of the changes that it stands for touched them. `History` needs one more flag for fields.

The index keeps fields in columns beside its objects, and not in its sets of labels. The space is a compulsory first condition of every selection, which no caller can spell as a tag.

## Results

A region encodes a change once. The gateway copies its bytes, and the Java client keeps each member's bytes until the listener asks for them. So a change refers to nothing outside itself but its snapshot.
It is a series of members, with the leavers first.

| Member | Size | When |
|---|---|---|
| The key. Its top bit says that the member left, and then nothing follows. | 4 | Always |
| Flags. The low three bits are the speed class. | 1 | Always |
| Longitude, latitude | 4, 4 | Always |
| `meters`, as a double | 8 | Flag 32 |
| `seq`; the change's snapshot less `reported` | v; v | Always |
| The id's length and bytes. The member has entered. | v | Flag 8 |
| `epoch`; the length and bytes of its tags and marks | v; v | Flag 16 |
| Speed and heading, as in `ObjectState` | 4, 4 | Flag 64, if the query includes either |
| The number of fields, and for each its name's length and bytes, and a double | 1; 1, 8 | Flag 128, if the query includes them |

A move without flag 16 is *lean*: its epoch and labels are those that the subscriber has. In `rush` it takes 23 bytes. The region sets the flag unless it knows that neither has changed since the
part's last change. So it sets it in the first change after a part was installed or put off. Unlike a write, a change may rest on the one before it, because a session delivers each once and in order.

| An entry from host to gateway, in place of today's 24 bytes | Size |
|---|---|
| The part's id; its kind, plus 128 for a reset | 6; 1 |
| The count of members | v |
| The measure. For a whole result it is a float, rounded up, which the gateway caps at the reach. Other kinds keep a double. | 4 or 8 |
| The change's length and bytes | v |

| A result in `WatchFrame.packed` | Size |
|---|---|
| The query's number × 8, plus 1 for a reset, 2 for `more` and 4 for a count | v |
| The frame's snapshot less the change's | v |
| The count, or the change's length and bytes | v |

`Answer.packed` is one change at the answer's snapshot. A caller asks for all this with `packing` in its first `WatchRequest`, or with its query.
For any other caller, the gateway installs parts without lean moves. It can then turn each member into JSON or a `Member` without keeping any.
That is new work for gRPC callers of 0.5.0, whose bytes it only copies today. By the prototype it is up to 140 ns a member, or 0.4 cores if the whole load came from them.

## Traps

- `NetChange` and `NearestMerge` fold changes. A lean move on top of an enter, or of a move with labels, must keep that one's id, epoch and labels. One type does this for both and for the client.
- An age counts from its own change's snapshot. Whoever keeps a member stores `reported` itself, and whoever folds changes writes the age anew.
- A leave in one part and an enter in another become a move with flag 16, since the labels may have changed with the place.
- A member that rises into the first k of a merged query is new to the subscriber, even if its part sent a lean move.
- A member that leaves and comes back is sent whole. Naming it by key alone would save most of the ids, but the gateway would have to know what each stream holds.
- `isExact`, `allMatch` and `relabeled` in the index assume that only labels decide a match. A changed field must count as a change of labels does there.
