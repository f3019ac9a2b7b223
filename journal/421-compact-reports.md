# Compact reports: two fifths of the bytes, and the same cores

A report took 470 bytes on the wire and 289 on the disks of five nodes. This builds the requests, batches, handles and images of
[361](361-requests-batches-and-handles.md) and [362](362-tables-fences-and-events.md). General compressors had lost in [360](360-layouts-compared.md).
`docs/formats.md` has the layout as built.

## Where it departs from the design

| The design | What was built | Why |
|---|---|---|
| An id shares its beginning with the one before it. | With one stem in the legend, if 16 ids show that this pays | No row rests on another. So rows are encoded unsorted, and copied into any run. |
| The check uses the hash that picks the shard. | A hash whose seed the gateway draws, and puts into the batch | Callers choose ids, and could prepare two with one public hash. |
| A failed check refuses the rows with a handle. | It refuses the whole entry. | A mark would else overtake the report before it. |
| Beats and notices tell of forgetting. | Outcomes do. A gateway without recent ones uses only hints under 55 s old. | The cutter need know nothing of handles. |
| Each use renews a hint, and any outcome but `applied` drops it. | An applied report renews one that is about 30 s old, and only a failed check drops any. | Retries would have tripled the bytes just when links are full. |
| A packed reply is a layout of its own. | The two lists, and a count for each element | It is one more field. |
| A record of 64 bytes, with the id elsewhere | The record stays. | See below. |

Fields and spaces have their columns kept free, and nothing else.

## Bytes

`WritePathBenchmark` has 4 million ids, and batches of 3,200 rows. The figures in brackets are those of 0.5.0 in 360, for similar fleets.

| Bytes for a row | Request | Batch | Image |
|---|---|---|---|
| Like `rush` | 37.1 (86) | 11.3 (72) | 42.6 (112) |
| Phones, with their own epochs and fix times | 50.1 (95) | 23.3 (80) | 58.4 |
| Random ids of 64 bytes | 73.1 | 11.3 | 78.3 |
| Three tags on every report, in 5,000 sets | 55.4 | 28.3 (97) | 44.7 |

By 360, columns alone save 34 bytes of a batch's row, and handles the other 27.

`benchmarks/bytes` ran five nodes in three zones on 8 cores, once for each row. **The stale runs were short of CPU.**
Their results were merged, and refused writes added 3 to 51 bytes of debts. The host withheld 1 to 22 s.

| Bytes for a report | From clients | Batches | The wire | Between zones | Disks | Stale |
|---|---|---|---|---|---|---|
| `rush` at scale 0.15 | 38 | 25 | 175 | 61 | 55 | None |
| The same, with the old feeds | 39 | 27 | 210 | 67 | 55 | 21% |
| `fleets` at 0.1 | 40 | 30 | 159 | 57 | 70 | None |
| The same, earlier | 42 | 29 | 201 | 91 | 59 | 98% |
| `mixed` 90417 at 0.1 | 25 | 28 | 212 | 85 | 69 | None |
| The same, earlier | 29 | 29 | 294 | 146 | 58 | 99% |
| `mixed` 90418 at 0.1 | 45 | 32 | 197 | 83 | 70 | 100% |

**In the stale run of `fleets` the oracle counted one wrong answer of 23,585, and its details were not kept.** Six more runs of that build and seed, four of them overloaded, had none. [470](470-are-late-answers-exact.md) has its likely cause.
That build had a bug in the feeds which could put an object back to an earlier state, and which 65755fe5 fixed. The oracle also counts it as wrong if the fleet cannot be counted in time.
Either would fit, but the cause is not known.

## Cores

`benchmarks/stages` ran `rush` at the full load on 32 cores, three times in turn. The later build also has packed feeds and results, and the new links.
The host withheld 7, 533 and 0 s from the earlier one, and 721, 0 and 0 from the later. Both runs that lost hundreds of seconds were over 95% stale, and are left out.

| | 2ffcc329 | With format 5 |
|---|---|---|
| Bytes on the wire; on disks | 470 to 472; 288 to 290 | 184 to 188; 48 |
| The client's writes | 0.25 to 0.32 | 0.41 to 0.42 |
| The client's gRPC and sockets | 0.38 to 0.39 | 0.27 to 0.29 |
| Checking and packing | 0.41 to 0.45 | 0.82 to 0.83 |
| Applying | 1.52 to 1.70 | 1.38 to 1.40 |
| Log and checkpoints | 0.54 to 0.58 | 0.36 to 0.37 |
| The nodes' sockets | 0.76 to 0.80 | 0.59 to 0.60 |
| All the nodes' cores | 10.6 to 11.8 | 10.9 to 11.0 |
| p99 in ms | 54 to 69 | 54 to 61 |
| Resident GB | 8.9 to 14.1 | 8.5 to 8.6 |

**360 expected 0.8 cores less, and that was wrong.** The copies no longer search their index, but the gateway's hints took 0.32 cores, and
a sheet is as large in memory as the old rows were. What the sockets and the log save, the two ends spend on encoding.

These were timed on cores that other work shared, where runs differ by a third.

| Tried | Result |
|---|---|
| Fetching hints in groups of 128, not for the whole batch | Kept. A batch took 1.5 times as long as the checks, not 1.9. |
| Fetching hints before renewing them, and renewing less often | Kept: 16 ns a report, not 50. It came after the runs above. |
| Copying all ids at once if there is no stem | Kept. A request took 0.43 times as long as the checks, not 0.52. |
| Packing the columns of one word together | Kept: 0.39, not 0.43. It came after the runs above. |
| The shard's hash without branches | 19 ns a row, and no gain. Dropped. |
| The compiler's usual limits on inlining | No gain that showed |

## The record, and memory

A random read costs mostly for its page, and little for each further line. In the profile of 2ffcc329, one line of the index took 264 samples, and 2.4 lines of a record 344.
So a record of one line would save about a tenth of a core by my estimate. It would store the print, which rules out a secret seed, and each object that enters a region would
cost another page for its id. It was not built.

The epoch of an object's tags is now kept as its distance from the report's, which saves 8 bytes an id. Tables and hints grow in fewer steps, and the heap is marked once more after it has grown.
Against that stand 17 bytes an id on each gateway. **5 GB is missed.** Once the load had ended, the two nodes that were looked at each held about 1,000 MB of heap.
The tables are 300 of that, and the hints 70. The rest was not traced. Sending each shard to one gateway would save 55 MB a node, but would cut each request in five, and was not tried.

## Upgrading

Three processes of 0.5.0 took 48,000 reports with long ids and tags over JSON, and were killed. This build opened their folders, took as many again, of which 36,000 went by handle,
and was killed too. After each restart, 706 sampled objects were as before. The bench of 0.5.0 also ran against it at scale 0.002, with none of 10,046 answers wrong.
The prototype of 0.5.0's rows left `benchmarks/layout` with the code that wrote them, and is in ef2328f0.

## A bug on the way

A version's `seq` is kept plus one, which for the highest `seq` is the number that a sheet takes for an absent cell. An image lost that version. The property test of late writes caught it.
