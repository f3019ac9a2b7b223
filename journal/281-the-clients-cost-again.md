# The client's cost, again

## The problem

The library took 3.0 cores at the full load, against a floor of 0.28. Results were over half of that, and a profile put 55% of
their time in cache misses: about nine lines for each result, most found through the one before.

`benchmarks/client` times the library against a made-up gateway. Unless a row says otherwise, the figures are its last rounds, with both
versions running at the same time on a busy machine, so that they share its noise. Two runs of one version differ by up to 10%.

## Results

| Trial | ns for a result, before and after | Kept |
|---|---|---|
| Keys apart from slots, and blocks of 512 members in place of 64. A leaver touches no slot, and most areas need no directory. | 580, 620 | Yes, for the next row |
| The query's hot fields in the same object as its members | 620, 560 | Yes |
| Reading the usual result without the general cursor | 525, 500 | Yes |
| No fetch ahead of slots, since stores need not wait | 997 and 1,073 samples, for two threads of one bench under load | No |
| The directory in a side object, to keep the main one small | 8% of the samples under load, in three misses one after another | No |
| Remembering the slot that the fetch found | 580, 575 | No |
| The same, and eight keys compared at once without a branch | 595, 640 | No |

The guess was 40% from the first three. They gave about 10% alone. Under the full load, with the directory still in the side object, they gave nothing that showed:
1.72 cores against 1.58, in the only run of three on each side that kept up. What is left is flat: no frame has over 15%.

Not built:

- **Members in a log, with only pointers in the table.** It would save two of nine lines, and need compaction and twice the memory.
- **Folding changes in only when a result is read.** The bench reads few results, so it would gain what a real reader pays back.

## Writes

| Trial | ns for a write, before and after | Kept |
|---|---|---|
| A batch holds runs, ids are claimed 128 at a time, and a buffer lends its memory in place of a copy | 160, 149 | Yes. It also ends 200 MB/s of garbage. |
| One snapshot in place of two lists, when all writes applied | 230, 205 | Yes |

## A fault that the simulation found

A holder's release or renewal has no key, so a retry carries it out again. If the same request had a later write to that object, the two
changed places: a repeated release could drop the claim that followed it. Such a write now waits for the mark's outcome.
