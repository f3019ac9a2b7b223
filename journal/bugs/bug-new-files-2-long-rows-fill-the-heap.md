# files-2: `replay` still ran out of memory just under its limit

**Found by** the independent try of the fixes to files, run by a model.

**How it showed.** Exit 3, on a large file in UTF-16, and on one with a quote that never closes.

**Cause.** It converted the whole file only to see its first character, and the parser's buffer for one value had no bound.

**Fix.** It reads only that character, and counts the conversion of JSON Lines. A row has 4 million characters at most.

**Cost.** That limit is new.

**Test.** `TracesTest.aQuoteThatNeverClosesTakesBoundedMemory`.
