# ops-1: a fast `replay` played a file in part if a `fixTime` was 0

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** The check of the file passed, 3,141 of 6,000 objects were written, and it exited with 1. `--skip-bad-lines` did not skip the line.

**Cause.** Gateways had gained a rule for the times of writes that are not live, and `replay` checked only that for live ones.

**Fix.** Both call one function. It costs nothing.

**Test.** `TracesTest.soIsOneThatItWouldRefuseInALoad`.
