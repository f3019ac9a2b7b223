# The horizon mistook too many ids for forgotten ones

**Found by** the independent test of data and clocks, run by a model, which read it in the code. An id with an old fix time
is looked up in one filter for each 4,096 ids that its shard has forgotten. That makes 15 filters after 4 million.

**Cause.** The probes lay at even steps, so only 33 bits of the hash counted, and ids with one step shared most of their bits.

**Fix.** Each probe is hashed by itself. These are the mistakes of 15 full filters, each asked for 20 million other ids:

| Probes | Mistakes in a million, for one filter |
|---|---|
| 12 at even steps | 2.76 |
| 22, mixed from the hash plus the probe's number | 0.28 |
| 22, mixed from the hash plus that multiple of the golden ratio (chosen) | 0.23 |
| The best that 32 bits for an id allow a Bloom filter | 0.21 |

**Cost.** Ten more bits to set for each forgotten id, and no more memory. The usual report never asks the horizon. An id
that is mistaken is told so: its report is `invalid`, and `restore` names it.

**Test.** `HorizonTest.aFullFilterMistakesUnderOneIdInTwoMillion` allows 9 mistakes. The three rows made 57, 11 and 3.
