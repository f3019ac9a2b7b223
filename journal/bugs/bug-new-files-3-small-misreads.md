# files-3: seven small files were refused or misread

**Found by** the independent try of the fixes to files, run by a model. The fix of [wrong-15](bug-wrong-15-replay-misreads.md) caused the first four.

| How it showed | Fix |
|---|---|
| A list of numbers over two lines passed for swallowed rows | Those must have a time like the first row's |
| With `--header`, the file's own header could not repeat | It is remembered |
| A file sorted by id passed for one that runs backwards | Without a trend within objects, the whole file must descend |
| `speed_m_per_sec` was in no known unit | It is known |
| One row at 0,0 hid a cut in the last coordinate | Whole numbers do not count towards the fewest decimals |
| A time with a dummy date hid the date's column | It is a bad line |
| A second header's added tags were dropped | Its columns must mean the same |

With `--skip-bad-lines`, a second header whose names are all unknown is still skipped as a bad line, and reported as one.

**Cost.** None known.

**Tests.** New cases in `TracesTest`.
