# Nobody reread the voters' log

**Found by** the independent test of queries, run by a model, on real processes.

**How it showed.** One bit of `sequencer/raft` flipped on each of three quiet nodes, 8 s apart, under a clean `status`. After a crash of all, the cluster served without its last acknowledged writes.

**Cause.** [The first fix](bug-loss-10-damage-goes-unnoticed.md) left that file out, since it is written anew every 512 entries. On a quiet cluster those take 51 s. The agent's files were left out too.

**Fix.** Rereading no longer depends on a file's owner remembering it. Every folder but the ledger's is small, so `MirroredDisk` holds all of it in memory.
Every 5 s it compares each file, past the page cache. It writes anew what is damaged, missing or older, and deletes what has come back.
The first version only logged a file that it could not read, or a vanished folder, as the independent test of clocks showed. Both now count as damage.

The nodes had first exited, since the voters contradicted their steps. That refusal left nothing on disk, and by the next start the voters had passed those steps.
So it now leaves the file `forked`, which stops every later start. Steps that the node no longer holds count too, if they are dated after its newest.

**Cost.** The voters' log is in memory once more, which is usually a few hundred KB. A writer waits only while a file that seemed wrong is checked again.

**Test.** `MendedFilesTest` fails without the comparison. `DamagedFilesTest.nodesThatHaveSeenAllVotersGoBackNeverStartAgain` fails without the file.
