# files-1: one odd row made `replay` drop a whole file's hemispheres

**Found by** the independent try of the fixes to files, run by a model. The fix of [other-8](bug-other-8-ordinary-files-refused.md) caused it.

**How it showed.** With hemisphere columns of unusual names, cars in Santiago were stored in Pakistan, with exit 0.

**Cause.** One signed coordinate, even in a bad line, made the file pass for signed. `NA` counted against a column.

**Fix.** Each row is judged by its own coordinate: an S or W counts if the number beside it has no sign. Cells with no value are left out.

**Cost.** None known.

**Test.** `TracesTest.oddRowsHideNoHemispheres`.
