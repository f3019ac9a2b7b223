# A repeated fix overtook refused ones

**Found by** the independent test of the core, run by a model, on real processes and with no fault.

**How it showed.** A long request held four cars' tracks through 1,000 fences, and one late fix of each twice. The step's budget refused some early fixes. The second copy of the late one applied, so the retries were `superseded`, and 32 to 96 of 160 toll events were never made.

**Cause.** Each report of a body names the one that it must follow. A report that was not newer than all before it named none, since it was expected to lose anyway. But it wins if those were refused.

**Fix.** Such a report follows the newest before it too. If that one applied, nothing changes. Otherwise it is refused with the others.

**Cost.** Two more columns for a repeated or late report within one body.

**Test.** `SuccessionTest.aReportNamesItsObjectsNewestEarlierOneAcrossPiecesButNotAcrossRequests`. It had expected no predecessor for such reports, and so held the bug in place.

## What broke this fix

**Found by** the independent test of the fixes for visits and repeats, run by a model, on real processes.

The newest report before a fix could be an invalid one of a forgotten id, which let all later fixes overtake. The file of wrong-28 has the fix.
