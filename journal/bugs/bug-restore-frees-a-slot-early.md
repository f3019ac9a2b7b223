# A backdated restore freed a slot that results still named

**Found by** reading, by a model, in a search for uploads that the ledger trusts. It was shown on a table, and not on real processes.

**How it showed.** An object was removed, and then restored as removed long ago. `forget` freed its slot at once, for any space's next id. Results and handles name an object by its slot, and count on a minute between the two.

**Cause.** A restore kept the slot only if the object was still present. The sweep of a deleted space did not look at that at all.

**Fix.** From level 8 on, a restore that moves an object's end backwards keeps its slot as if it had just left, and that sweep heeds it. Such an id is forgotten later, and nothing else changes.

**What else was searched.** Packed writes are checked by the same ranges as others, and any odd row is spelled out and goes through `WriteRules`. No gap was found there.
`OddRestoresTest` uploads mutated objects to a real node, reads them in every way, and restarts it. It found none either.

**Test.** `RestoredBackupsTest.aBackdatedRemovalFreesNoSlotThatResultsMayStillName`.
