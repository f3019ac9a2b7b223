# Format 5: levels, faults and the order of work

This completes the design of [361](361-requests-batches-and-handles.md), [362](362-tables-fences-and-events.md) and [363](363-feeds-and-results.md).

## Levels

The cluster's *level* is the format that it writes, and all of this design is level 5. Format 5 is not released, so its present rows and pages are replaced and get no reader.
The readers of formats 1 to 4 stay. A later change goes behind level 6 like this:

| What changes | What decides | A node that does not know it |
|---|---|---|
| A column, a kind of row, or what a row does | The batch's `format`, which is the level that its gateway had heard of. Effects ask `RowRule`. | Neither stores nor applies the batch |
| What a step does by itself: timers, the scan, geometry, the digest, events | `Step.level` | Stops before that step |
| Images and files of events | The level of their step, which they name | Refuses them |
| Feeds and entries of results | The level at which the session began. Sessions go on through a change of level. | Is not admitted to the cluster |
| Packed requests and results | The `packing` that both ends named | Gets the older one |

A release reads its own level and the one before on the wire, and all on disk. It writes the older one until `starling upgrade` commits the next, so going back is safe until then.
A batch of the old level may apply in a step of the new, and keeps its meaning. Unknown columns, kinds and flags are errors and are never skipped.
A new field in a stored protobuf message needs a level too, since an old node would skip it without a word.

## The design under faults

These cases were reasoned through, not run. Each should become a scripted test. Those with a star broke an earlier draft or the plan in [317](317-one-layout-for-format-5.md).

| Case | Why the answer stays right |
|---|---|
| A write is lost, repeated or overtaken | No row rests on an earlier one. Defaults and texts are those of its own batch, and versions decide as before. |
| \* Tags go from `free` to `busy` through another gateway, and back | A gateway never leaves out tags because it has sent them before. |
| \* Two forgotten ids come back in each other's slots | A sum of prints would pass. The check depends on their order. |
| A slot is freed between two entries of a step | `Applier` fetches ahead across entries, but checks each only when its turn comes. |
| \* A forget frees a slot within an entry, after the check | A batch with a forget uses no handles in that shard. |
| An outcome from before a forget arrives after it | The hint gets the time of its write, and is judged by that. |
| \* A `superseded` report keeps a hint alive while its id is forgotten | Only `applied` keeps a hint. |
| \* A batch is sent again after the hints have changed | It is kept as bytes, so all copies store the same. |
| A gateway dies, or its log is sealed | Hints are only a cache. The rows of a void batch still have their ids at the gateway. |
| `recover` loses the end of the log, and slots are given out again | The check fails for a wrong hint. Gateways drop all hints then, and old cursors get 410. |
| A write or a list of spaces comes after that space was deleted and made again | The new space has another number, and the old list a lower version. |
| \* One copy replays while another runs | A replay has no `ShardWatcher` and skips `reach`. So fences hang on the effects and on every step, and on neither of those. |
| \* A fence is put and changed before the scan reaches an object | The object meets each edition in turn, at the place that it had then. |
| \* A write is on two disks, one copy skips it by an image, and the other disk dies | The first copy fetched and synced the step's events before it let the batch go. |
| Power fails after a reader got events that were not synced | They came from a committed step, and the replay makes the same ones with the same ordinals. |
| A reader resumes at a copy that is behind its cursor | The copy answers only for snapshots that it covers. |
| \* An object would expire in the first second of an outage | Timers wait for `served`. |
| A host turns to another copy, or a part to its twin | Feed rows have whole reports, and a new part's first change has no lean move. |

Four weaknesses are left:

- Gateways with cold hints send over three times the bytes to the copies, just after a restart. Flow control must be tested so, with caps set from the warm need.
- One space's flood of events shortens the retention of all, since they share files. Only `writesPerSecond` bounds it.
- Visits are never refused, so many large fences over one fleet can fill the memory. A put must be refused by an estimate of its members, and that is not designed here.
- Close to `maxIds`, a new id can be refused while the last places are lent to other rows. Its retry passes.

## The order of work

These small types come first. Each has a seeded test of round trips and of damaged input. The prototypes trust their input, so they are a guide and not code to move.

| Type | Module | Job |
|---|---|---|
| `Scale`, `Legend`, `RunWriter`, `RunReader`, `TextDictionary` | `api` | The encoding of rows, with its bounds |
| `MemberWriter`, `MemberReader`, `MemberFold` | `api` | Packed members |
| `FieldValues`, `Ranges`, `Space`; fields and space in `ObjectState` and `Row` | `model`, `ledger/rows` | What all pieces pass to each other, empty at first |
| `Print`, `EntryCheck`, `Level` | `ledger/rows` | The hashes that are part of the format, with fixed test values |
| All new protobuf fields | `api`, `cluster` | One commit, so that no numbers clash |
| `ObjectChanges`, `SideTable` | `ledger/table` | One call before and after every change of an object. One interface by which a side table is freed, weighed, imaged and digested. |

Then these can be built side by side. Paths without a module are in `cluster`.

| Piece | Its files | Needs |
|---|---|---|
| A. Batches in columns, then handles | `writes/{Packer,SortedRows,BatchLayout,OpenBatch}`, a new `writes/Hints`, `ledger/rows`, `ledger/{StoredBatch,OutcomeMail,DebtChecks}`, `table/{Applier,Exceptions}` | |
| B. The record and images | `table/{ObjectRecord,Pages,IdIndex,Versions,KeptRecords,TableImage}`, `ledger/Checkpoints` | |
| C. Packed requests | `client`'s `WriteBuffer` and `internal/writes`, `model`'s `WriteFields`, `port/Writes`, `writes/EncodedReply` | |
| D. Feeds, and catching up | `feed` | |
| E. Packed results | `index`'s `results`, `region/PartialEntries`, `queries/{plans,streams,follows}`, `api`'s `Members` and `ChangeList`, `client`'s `internal/watches` | |
| F. Flow control | `env`, `server`'s `transport`, `writes/{GatewayLog,Admission,PackedRequest}`, `ledger/{BatchIntake,BatchGaps,ImageFetcher}`, `region/Session`, `sequencer` | |
| G. Fields | A new `table/FieldTable`, `table/{Report,Mark,Restore}Effects`, `table/Lacks`, `index`'s `queries` and `matching` | A, D and E to reach a caller |
| H. The catalog and judging | New `ledger/catalog` and `ledger/fences`, `ledger/{Stepper,ShardCopy,LedgerRecovery}` | |
| I. Events and `forward` | New `ledger/events` and `events`, `manager/roles/Replicas`, `cli` | H for real events |
| J. Spaces | `state`, `sources`, `debts`, `reads`, `server`'s `guard` | A, B, and H's catalog |
| K. Levels and `recover` | `consensus`, `agent`, the greeting, `DataFolder` | |

A and F meet in `OpenBatch`, so A first lands a batch that is bounded and encoded once. `Applier` goes on filling a `Row`, so the effects serve old and new rows alike.
`RowShortener` goes with A, and takes the prototype `Format4Rows` with it. The fixtures of format 5 are recorded last.
