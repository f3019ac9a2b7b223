# `replay` lost events of lines with equal times

**Found by** the independent test of clients, run by a model, on real processes.

**How it showed.** A JSON Lines file had one object's reports with the same `at`, newest first. The older ones were superseded, so their fence events were never made, and `replay` exited with 0.

**Cause.** Lines were sorted by `at` alone, though the manual allows any order.

**Fix.** Within one time, an object's reports and removals are put in the order of `epoch` and `seq`: a late one moves ahead of the first that outranks it.

**Cost.** Lines that share a time are parsed once more.

**Test.** `TracesTest.playsOneObjectsLinesOfOneTimeByTheirVersions`.
