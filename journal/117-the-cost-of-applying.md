# The cost of applying

## The problem

Every write is applied three times. The old benchmark had short ids, no tags and warm caches. With cold caches, long ids cost
two thirds more than short ones, and tags on every report three times as much. Packing those tags cost more than all three copies.

## What was measured

`TableBenchmark`, in ns a row, on a shared 32-core AMD EPYC VM. Both builds ran side by side, twice; these are the means.

| Fleet | Apply, 0.3.0 | Now | Pack, 0.3.0 | Now | Bytes an id, 0.3.0 | Now |
|---|---|---|---|---|---|---|
| Ids of 20 to 36 bytes | 158 | 136 | 98 | 104 | 113 | 113 |
| The same without speeds, which are now derived | 154 | 152 | 75 | 84 | 113 | 113 |
| Ids of 20 to 64 bytes | 265 | 151 | 107 | 108 | 178 | 141 |
| Those, and one tag on every report | 271 | 172 | 157 | 154 | 178 | 141 |
| 2 to 8 tags, 10,000 sets | 477 | 212 | 1,119 | 293 | 201 | 151 |
| 2 to 8 tags, a set for each object | 589 | 235 | 1,313 | 292 | 432 | 243 |
| Claims and releases | 1,143 | 1,342 | 356 | 737 | | |

Three changes did that. A page spaces its records by its longest id, where long ids had a second page. A set is one array, and
sets are fetched in batches like records. The gateway sorts tags where they lie, where it had made strings behind a small cache.
Marks cost more, since their lists are sorted and hashed and their drops are noted.

## What failed

We had guessed that memory was nearly all of the cost. For short ids it is under half: 13 ns for the index and 37 for the record,
beside 29 to read and hash the row, 12 to probe, 32 to apply and 6 to copy. A bare loop of such reads took 24 to 38 ns each.

| Tried | Short ids | 10,000 sets |
|---|---|---|
| Before these | 152 | 290 |
| A hash without a loop for each word ("Try a quicker hash and a probe without branches") | 143, but no gain in two other runs | 295 |
| And two probes without a branch (the same commit) | 145 | 286 |
| And sets fetched in three loops (kept) | 141 | 233 |
| And records fetched without their page's length (kept) | 135 | 211 |
| And finding the record once for each update | 140 | 211 |

A hash of the tags in the record would spare their fetch, but then a change of tags could be missed. So the plain load gained only
14%. On five nodes at the full load, the table is now a little under half of a ledger's thread.
