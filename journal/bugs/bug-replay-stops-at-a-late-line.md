# One late line ended a whole replay

**Found by** the independent test of late writes, run by a model, before the release.

**What happened.** A second CSV file had one fix with tags from before a bus's last twenty. `replay` played 2 of the 30 vans that followed it, and stopped. Release 0.7.0 played all 30.

**Cause.** `replay` ended at the first `invalid` write. From level 7 a valid file can have one, since [a very late write is refused](../715-proving-a-late-write-first.md).

**Fix.** Such a write fails alone, as in any other request. The command names the first at the end, and exits with 1.

**Test.** `LateTraceTest`.

**Found with it.** The manual let five reports of a clock overtake a write. That takes 125 of the trail's 128 bits, so it does not hold if a long pause or a new epoch came just before the write. The manual now says so, and `ProvedFirstTest.afterAPauseOrWithANewEpochThreeMay` pins the smaller number.
Reading a number that has partly fallen off as a lower bound would keep the five. That was not built, because the next late write encodes the trail anew and loses the bound.
