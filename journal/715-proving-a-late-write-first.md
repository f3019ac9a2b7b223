# Proving that a late write is the first with its seq

## The problem

Of two writes with one `seq` the first stays, and a late write still sets the parts that are older than itself. To keep both promises a table must know which seqs an object has had, and that set has no bound.
Release 0.7.0 knew the last run of consecutive seqs, and guessed "unused" for all before it. A fleet that counts by the clock has runs of one, so [a removal under any earlier seq erased tags and claims](bugs/bug-loss-13-a-lost-write-wins-later.md).

## The choice

A seq is now used, unused or unknown. A late write that would set or end a part is turned away in the first case, applies in the second, and is `invalid` in the third.

Each object has a *trail*: the gaps and lengths of its earlier runs, in Elias's delta code, pushed into 128 bits. A report that skips a seq shifts two numbers in, and the oldest fall off. One that does not skip touches nothing.
Only a late write decodes the trail. It notes its own seq too, even if it changed nothing.

| `seq` is | Earlier runs that fit, at least |
|---|---|
| A counter | Those of the last 40 numbers, in any order |
| Milliseconds, 2 s apart | 7 |
| Milliseconds, a minute apart | 5 |
| Nanoseconds, 2 s apart | 3 |

A trail of zeros means "unknown", so old checkpoints and backups need no conversion. The price is that a write which was overtaken before the upgrade, and arrives after it, is `invalid`.
A batch of level 6 can commit after one of level 7, so such a row clears its object's trail. A restore takes the union of both sets, from where both are exact.

## Options that lost

| Option | Why not |
|---|---|
| The last few versions as they are | Two in 16 bytes, and a counter with one gap would use them up. Not built. |
| 64 bits | Two or three reports of a clock, which is less than the 10 s for which senders retry. Not built. |
| A Bloom filter of seqs | It proves only "unused", and refuses at random. Not built. |
| Zeros mean "nothing came earlier" | Old objects would need a sweep at the upgrade. One bit a slot says it instead. |
| Call an unknown write `superseded` if nothing visible would change | Built first, and `LateWritesTest` failed. Its version still matters. If that is kept, a second write can silently keep out an older one. If not, a restore can bring back what a removal had ended. |
| Count a failed write as not missing once it is too late to be proved | Built first, and `FlowControlTest` failed: results turned fresh without tags that an overload had dropped. The answer `invalid` makes nothing stale, but the failure before it counts as any other. |
| Save the trails of whole pages | Built first. Small tables' checkpoints grew by 500 bytes each, and their log with them, which `LedgerTest` caught. |
| After the upgrade, take the seq just below a run for unused | It cannot have applied in time, but a plain report may have had it late, which level 6 did not note. That would be a guess again. |
| The pages of `SlotColumn`, of 2 KiB | Built first, and replaced by chunks of 32 KiB. The gain was within the noise below. |

## Cost

`TableBenchmark rush`: 4M objects, cold caches, thread CPU time, release 0.7.0's table against this one in alternate runs. Other work filled the machine, so every figure is high and noisy. Packing is the same code in both, and shows the noise.

| Fleet | Applying, ns a row, before | After | Packing, before | After | Bytes an id, before | After |
|---|---|---|---|---|---|---|
| A counter | 287, 246, 288 | 279, 281, 269 | 260, 231, 249 | 257, 258, 237 | 115 | 115 |
| Skips at each report | 276, 263, 313 | 333, 253, 367 | 241, 239, 257 | 244, 161, 247 | 115 | 131 |
| The same, with small pages | 236, 251, 263 | 485, 303, 331 | 226, 206, 247 | 344, 210, 226 | 115 | 131 |

So a counter pays nothing that shows. A clock pays about 55 ns, a fifth of the table's work, mostly for one more line of memory. At 2M reports a second that is about 0.1 core for each copy. Its checkpoints and backups grow by about 20 bytes an object, and a counter's by 2.
A counter that has any gap pays the 16 bytes too, with its neighbours in the chunk.

A further cut would be to put the trail into the record, whose lines are fetched anyway. That changes the layout of pages, and would charge every fleet.
