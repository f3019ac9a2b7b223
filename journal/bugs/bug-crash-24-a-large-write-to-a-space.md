# One 13 MB write to a space ended a gateway

**Found by** the independent test of the ledger, run by a model, on real processes.

**How it showed.** A request of 12.8 MB with tags filled a heap of 600 MB, and its retry that of the next node. In the space `default` it did no harm.

**Cause.** A space's prefix puts each id anew at the end of the request's texts. Each piece then copied everything between its first tag and its last id, which is most of the request.

**Fix.** `Sheet.addAll` copies a stretch only if it is no longer than the rows' own texts, and else row by row.

**Cost.** None was measured.

**Test.** `WritesToASpaceTest.aLargeRequestTakesAboutAsMuchMemoryAsInTheDefaultSpace`, which was expected to fail before.
