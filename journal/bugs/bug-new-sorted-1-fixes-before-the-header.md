# sorted-1: `replay` drops the fixes that stand before a CSV's header

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** Of a file that had gone through `sort`, 40 of 120 fixes were played, with exit code 0 and no word of the rest.

**Cause.** Every row before the header counted as a title line.

**Fix.** The title ends at the first row that has numbers for both coordinates. From there on each row is a fix or a bad line.

**Cost.** A title line with numbers in both coordinates' columns is now a bad line, unless it starts with `#`. A row that lacks a
coordinate and stands before every fix and the header cannot be told from a title.

**Tests.** `TracesTest.readsTheFixesThatStandBeforeTheHeader` and `aBadLineBeforeTheHeaderIsNoTitle`.
