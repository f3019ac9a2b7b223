# crash-11: `replay` ran out of memory far below 2 GB

**Found by** the independent test of files, run by a model.

**How it showed.** A CSV file of 91 MB ended it with exit 3 on a machine with 1 GB.

**Cause.** It held each fix twice while it sorted them, and counted nothing.

**Fix.** It holds each once, and `Room` counts the file, its rows, ids and tags. What does not fit is refused in one line that says
how to give more memory. It still reads the whole file into memory, so 2 GB of short rows need a heap of about 14 GB.

**Cost.** A file may take a quarter of the heap at most.

**Test.** `TracesTest.aFileThatDoesNotFitInMemoryIsRefused`. Both of its cases fail with the limits of `Room` taken out.
