# Deleting a fleet that counts by the clock held up every other space

**Found by** the independent test of late writes, run by a model, before the release. It read the code, and then ran it.

**What happened.** One node had a space of 600,000 objects whose `seq` skips, and that space was deleted. Writes to another space then took up to 1.4 s. With a plain counter they took at most 37 ms.

**Cause.** Whenever a slot's trail was cleared, `Trails` searched its chunk of 2,048 slots for another, to give the memory back. A deletion clears slots in order, so each search passed all those before it. So did `forget`.

**Fix.** Each chunk counts its trails. The same run then took at most 46 ms, as it did before the deletion.

**Test.** `ProvedFirstTest.trailsGiveTheirMemoryBackWithTheLastOfThem` guards the count. It passes without the fix too, since only a timed test could show the cost.
