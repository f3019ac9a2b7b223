# One damaged record cost all later events of its file

**Found by** the independent test of files, run by a model, from reading. A unit test and a simulated cluster confirmed it.

**How it showed.** One flipped bit ended the file at that record, which gave up as much as 16 MB of sound events. On a sole copy they were lost.
So were events of which every record was sound on two disks, once three disks had damage in different places.

**Cause.** The repair of [loss-10](bug-loss-10-damage-goes-unnoticed.md) counted on a peer to have the rest. A start did the same to a file that had been open.

**Fix.** Before a file is cut, each stretch of sound records behind the damage is copied into a closed file of its own. A record names the snapshots that it covers, so it is true wherever it lies.
A sound header tells where the next record begins. Otherwise the reader searches for a header whose checksum fits. Release 0.6.0 reads these files too.

**Cost.** The cut file keeps its bytes until it expires. A step that was spilled into pieces is one record, and goes whole.

**Tests.** `EventLogTest.damageCostsOnlyTheRecordThatItHit` damages every byte in turn. `DamagedFilesTest.eventsOutliveDamageToAllCopiesAtOnceInDifferentPlaces`. Both failed before.
