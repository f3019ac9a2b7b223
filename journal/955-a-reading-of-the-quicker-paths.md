# A reading of the quicker paths

The paths of writes and results were made cheaper between cd2be75e and 3d524c18. Most of those changes are shortcuts, and each
rests on a premise. An independent test, run by a model, read them for a premise that can fail. It found no loss, no wrong answer and
no late result called fresh.

## What was read

| Change | The premise, and why it holds |
|---|---|
| A caller's thread encodes a large call | The page is lent until the last outcome, and the encoded array is reused only once gRPC has copied it. A call that another batch holds up is encoded again |
| Claims on objects go in stretches | A batch's number is not reused until the table is made anew, so an old slot never names a new batch |
| `Sheet.addAll` moves texts | No caller keeps a cell across a copy |
| Checks by column, and the sorting of tags | A row that fails takes the old way. Tags with the same first eight bytes lower the sum of ranks, which is checked |
| `SteadyReports` | It leaves the record that `ReportEffects.move` would. It declines wherever that would touch a version, a field, a fence or a deleted space |
| A resumed area filters its past | An object that failed the filter was no member, and comes in as new |
| `Awaiting`, ordered backlogs | A live plan whose hosts change is paused first, and its next turn sets what it waits for |
| `OwedResults`, `NearestMerge`, `SessionBuffer` | A page goes only after the queries that begin in it are folded. An array returns only once its messages are heard |
| Rounds of changing length | Only the timing of cuts rests on them |

Roads, centres, ages, seals and `settled` were left to another test. The control plane's changes were not read.

## What was run

Three real nodes shared two busy cores. Four threads wrote 10,000 objects through one Java client for 50 s, each reusing one buffer
and one list of tags. Calls had 1 to 6,000 writes, with repeated ids, long and non-ASCII ids, tags with equal beginnings, fields,
skipped seqs, removals and invalid rows. One node was killed after 20 s and started again. Two clients kept 153 queries, and the
listener of one slept for 3 s at a time. At the end all nodes were killed and started again, and then the first was killed.

| | One node of 0.7.0 and two new, level 6 | Three new, level 7 |
|---|---|---|
| Valid writes, all applied, or on a retry duplicate or superseded | 428,909 | 376,722 |
| Invalid writes, all called so | 2,272 | 1,932 |
| Objects that differ from the writers' own record, in a query and in two watches | 0 | 0 |
| Of 150 further watches, those that differ from a query | 0 | 0 |
| Objects that differ after the restart | 0, all folders read by 0.7.0 | 0 |

Only final states were compared, so the runs say nothing of freshness or of results on the way. An earlier run at level 6 showed
1,068 missing objects. The script had given them ids over 64 bytes, and their writes were rightly invalid.

## Two costs, seen only by reading

- A `SessionBuffer` now keeps its former array at any size. Those of `Results` and `LateEntries` never use it again.
- `WritePage.copy` drops the texts of erased rows, but keeps the sizes that counted them. If a caller adds to a buffer that it has sent
  and not cleared, and that holds such a row, the next write counts as too small by that much.
