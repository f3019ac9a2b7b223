# Fields in rows and tables

A dispatcher wants the nearest cars with four seats and enough battery. A value may change with every report, so it cannot be a label: each change would intern a set
in three tables and two regions, and a full cluster could refuse the position with it. [361](361-requests-batches-and-handles.md) to [363](363-feeds-and-results.md) planned
columns for the values. Commit 270bd518 builds that, with these differences. The planned ways were not built, so the reasons are arguments and not measurements.

| Question | Planned | Built | Why |
|---|---|---|---|
| Short codes for round numbers | A count of decimals for each column | A value that is a whole number of millionths is stored as that number, among the bits of NaNs | The existing scales then find the power of ten by themselves. A percentage with one decimal takes a row two bytes. |
| When a feed sends fields | When one has changed, by a new flag in the history | With every row of an object that has any | No row rests on an earlier one, and late hosts need no new rule. A fleet with fixed values pays a cache miss and a few bytes for it. |
| Included values in results | Two flags, and a layout of their own | They follow the labels, as fields of a `Member` | Nothing that folds changes had to learn of them. Such queries get no lean moves. |
| The fields of marks | Beside the record | The same, each with the version of the report that it was set under | A late removal must know which to end. They have no holder and no expiry, so a time to live without `add` is refused. |

A column is as wide for each row as its widest code. So a few objects with 16 unrounded values would have added 128 bytes to every other row of their batch.
Since 8ee64d89, values that under a quarter of the rows have are spelled out in the tail.

The version of a report's fields is kept the other way round from that of its tags: a bit says that the report *had* fields. So old records, and fleets without fields, need no memory for it.

## Without fields

These compare 270bd518 with its parent, side by side on a busy machine. The steal time was not noted.

| | Before | After |
|---|---|---|
| `TableBenchmark rush`, ns to apply a row | 163, 161 | 247, 161 |
| The same, bytes for an id | 115 | 115 |
| `benchmarks/index`, `rush` at scale 0.25, ns for an update | 1,255, 1,683 | 1,333, 1,704 |

The cores differ by more than the commits do: the 247 vanished when the two swapped cores. The index may be 1 to 6% dearer. Some 25 ns of that are on the way in, where the
benchmark, unlike a feed, has a cold object for each row. No run on a cluster has compared the two commits.

## Mistakes

- A debt has its fields after its payload. Without a payload I took the row to end before its wide numbers, which stopped a node in nearly every simulated seed.
- A late removal that ended only a mark's field did not keep the id from being forgotten, so a restore could bring the field back. I found that by reading.
- For 15 minutes no command started, since picocli refuses a mixin in a group of options. No unit test built the command line. `MainTest` now does.

The simulation has fields only in every other block of 10,000 seeds, so the seeds in its test keep their writes. 92 seeds with fields passed, and `verify` did on three nodes, of which one was killed.
