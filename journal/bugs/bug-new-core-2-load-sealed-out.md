# core-2: after one seal, a load that was not live never got through again

**Found by** the independent test of the core, run by a model.

**How it showed.** A file's load filled its gateway's link of 300 Mbit/s. After one pause of 0.4 s nothing more applied, through 21 to 35 seals in 16 s.

**Cause.** The sealed log's batches still filled the link, so the next log was sealed before its first batch could arrive, and so on.

**Fix.** A log is sealed for not reaching the ledger only while it keeps a live write waiting. Since [core-3](bug-new-core-3-load-makes-all-stale.md), no other holds anybody up.

**Cost.** None. Its gateway still gives up after 3 s.

**Test.** `CutterTest.aLoadThatIsNotLiveMayWaitBehindWhatFillsItsLinks`.
