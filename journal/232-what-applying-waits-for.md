# What applying waits for

## The problem

Applying took 1.1 cores at the full load against a floor of 0.31, and packing 0.5 against 0.05.

All times here are ns a row from `TableBenchmark`, on a 32-core AMD EPYC VM that was running other loads. It changed twofold from
minute to minute. So the variants of one table ran in one process, in turn from cut to cut, and only those can be compared.

## Where it goes

| Copy the rows | Find and hash them | Fetch index cells | Probe | Fetch records | Apply | All |
|---|---|---|---|---|---|---|
| 7 | 15 | 16 | 10 | 41 | 29 | 118 |

A bare loop that reads one random line of a 400 MB array takes 6 ns, and a record of 96 bytes 16. After 48 MB of other work has
passed through the caches, as between two rounds, the same loops take 20 and 41. So the fetches are at this machine's limit for
three and a half lines, and the floor's 55 ns is for two lines and warm caches.

## What was kept

| Change | Gain by itself |
|---|---|
| A row with a fixed head of 28 bytes, a hash without a loop, and one `Row` in place of 128 | Apply 122 to 105, in two processes in turn. A row grew by 2 bytes. |
| Probing all of a group's cells together, without a branch | 14 to 10. A search that crosses into the next line no longer waits alone. |
| Chunks of 4,096 records, not 256 | None that could be measured. We had guessed that the arrays' heads were a third of the misses. It leaves a sixteenth of the arrays to the collector. |
| Reading a write's fields with the position in a register | Pack 80 to 67, in two processes |
| Static access to a record | Garbage 26 to 1 bytes a row, and 66 to 1 with tags. Small views were free only while the compiler inlined them, and the node's limits on inlining were lowered. |

## What failed

| Tried | Result |
|---|---|
| Fetching records in the order of their slots | 41 against 41, and 2 to 11 more to sort. A bare loop had shown 21 against 41, and we took that for page tables being read in order. It did not carry over. |
| Probing without fetching the cells first | 45 against 27. A loop of 25 instructions keeps too few misses under way. |
| Fetching two lines of a record, not three | 13 less there, and 32 more in applying, together with `Arrays.equals` for the id |
| One fused loop with no `Row` and no checks of ranges | 24 against 29. That is not worth a second copy of the rules. |
| Copies that feed nobody take 4, 8 or 32 steps at once | 159, 153 and 147 against 181. That would save 0.1 cores on five nodes and nothing with zones, where every copy feeds. An ack would be 30 ms later whenever the feeding copy cannot answer. Not built. |

## What was calculated and not built

| Design | Would gain | Against it |
|---|---|---|
| Gateways remember each id's slot, and send that in its place. An id cannot be freed for 60 s after a report, so a slot that is under 45 s old needs no check. | About 0.4 cores: eight lines a write in place of ten and a half, one hash in place of three, and 24 bytes less on each wire and disk | 200 MB for each gateway that sees the whole fleet, as each does behind a balancer, while memory is further from its target than cores are. See below. |
| A record of one line, with a 128-bit fingerprint in place of the id | 0.15 cores | Two ids could then be taken for one, however rarely. |
| Records without epoch and fix time, until a chunk needs them | 170 MB and 0.03 cores | Only for fleets that send no fix time, which we advise them to send. |
| The gateway's hash in the row | 0.035 cores | It is not secret, so the index would need a defence against ids that collide. |
| An encoding of the Java client's own | 0.04 cores over the quick reader | It would serve one language. |

The first of these was then measured in part, on a fleet with a tag in every report. Applying took 143 ns as it is, 115 with the
slot given as a hint beside the id, and 104 with the slot alone. A table of hints cost the gateway 8 ns or more. So hints would gain
0.15 cores, for a second path through the applier and a way to learn the slots. The Java client spreads a fleet over all gateways,
so without the id each of them would have to remember all ids. Neither was built.

## Tags on every report, and marks that expire together

Fetching the sets ahead took 7 to 11 ns a row even when a table had two. It is now done only above 16.

A million marks that expired at one moment made a bystander wait 1.6 s. Each had been parsed into maps and built again, and lay in a
tree of objects. They now lie in a heap of two arrays, and a set's successor is worked out once, from its bytes.
Spreading the expiry over several snapshots was no option, since a mark must be gone at its time.
The bystander then waited 0.6 s, and was stale for a moment. With one pass over the slots in place of drawing each from the heap, and the
shards spread over the cores, it waited 0.32 s and was not stale. That is one run each, of three nodes with eight cores between them.

## At the full load

Cores for `rush` on five nodes, from one profile each. The last two were taken with all else paused, by `benchmarks/stages`. The
first divides the stages differently, and had rounds of 20 ms where they have 8.

| Stage | 603d8c6 | With the fixed head and the direct log | With all of this page | Floor |
|---|---|---|---|---|
| Check and pack | 0.5 | 0.26 | 0.32 | 0.05 |
| Apply on three copies | 1.1 | 1.14 | 1.18 | 0.33 |
| Log and checkpoints | Not apart | 0.50 | 0.52 | Part of 0.57 |

So the aim of 0.7 cores for all three is missed by far, and the later changes do not show above the spread between runs. The
applier is 0.9 cores of its stage, and the rest was not taken apart. Of the applier, 45% is fetching index cells and records, 34% the rules and the comparing of ids and tags, 10% finding and hashing rows,
and 6% copying them. No change to the loops will halve
that. It takes fewer cache lines for each write, and so one of the designs above that spend memory.
