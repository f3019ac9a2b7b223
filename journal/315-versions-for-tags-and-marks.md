# Versions for tags and marks

A driver's report that said `busy` was refused in a short outage. His next plain fix applied, the retry was `superseded`,
and fresh results offered him as free. A restore lost the tags of every car that had reported first, and exited with 0.
The table dropped an older report whole, though the newer one said nothing about tags. Both oracles kept such reports in
order, so neither could see it.

Tags now have a version of their own, and a removal counts as a write of no tags.

## What a late removal does to marks

Marks carry no `seq`. Only the last option was built.

| Option | Against it |
|---|---|
| It leaves them | A ban or a claim then outlives a removal or not by the luck of the network. `ingest` would have to go on reading ahead. |
| It drops them | It ends a claim on a driver who was seen to be back, and a second ride wins him. |
| Each mark notes the stored report's version | Exact, but no two objects share a set of labels any more, at about 100 bytes for each marked one. |
| One such version for each object | If a mark comes between the newer report and the late removal, the older marks stay too. |

## Where the version lies

`TableBenchmark` gave these, in ns to apply a row. The host was busy, and separate runs of one build ranged from 146 to 213.
So three builds ran in one JVM and took turns for each cut. Compare only within a column's first, second or third figures.
Steal was under 0.3%.

| Design | Tags always | In 1% of reports | In half, at random | Bytes an id |
|---|---|---|---|---|
| No version, as in 0.5.0 | 221, 164, 241 | 169, 173, 187 | 220, 229, 231 | 114 |
| 16 bytes in the record (f0db6705) | 267, 173, 251 | 167, 206, 210 | 266, 244, 245 | 130 |
| A bit in the record, and a column beside it (1ca3c17c) | 227, 170, 244 | 173, 180, 184 | 281, 299, 304 | 114, or 122 |

The bit says that the tags are older than the report. Only the first plain report after one with tags writes the column.
A fleet that always or never sends tags has no column. With an epoch other than 0 it takes 16 bytes, like the rival. Old
records need no conversion, since they lack the bit.

The third fleet was the weak spot. I guessed that reading the old version caused the wait, but storing blindly only took
it from about 80 ns to 70. Fetching the column ahead, with the records, halved it. A second set of runs shows that:

| Design | Tags always | In 1% of reports | In half, at random |
|---|---|---|---|
| No version | 144, 153, 213 | 157, 142, 147 | 204, 223, 243 |
| The column | 146, 152, 217 | 162, 152, 155 | 283, 297, 319 |
| The column, fetched ahead (chosen) | 147, 154, 214 | 162, 160, 156 | 242, 263, 286 |

So applying costs about 1%, 6% and 18% more than before. The chosen build also has the test for a clock gap in each row.
The record's 16 bytes do a little better for the third fleet, and worse for the usual two. They would take 192 MB more for
three copies of 4 million ids.

A difference of four bytes in the record was not built. It overflows after 71 minutes if `seq` counts microseconds, and at
every new epoch, so it would need the column as well.

## The same seq

A write is a `duplicate` only if its kind and place are the stored ones, and its tags too if it has any. The fix time and the
time to live are not compared, since a true retry may have other ones. A removal under the `seq` of a stored report changes
nothing: its sender is told that it did not apply, so it must not strip a present driver of his claim.

## Tests

With the rule switched off, 12 of the 14 cases of `LateWritesTest` failed, and 44 of the 47 of `SimulationTest`.
`verify` passed on three nodes through two pauses and a kill, with 469 late tags and removals.
