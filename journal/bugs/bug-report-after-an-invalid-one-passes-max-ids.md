# A report after an invalid one passed `maxIds`

**Found by** reading, by a model.

**How it showed.** A full space took a forgotten id, if the request had an old fix of it before the new one.

**Cause.** A row that follows another of its object got no ceiling, since it could never add the id. Since the fix of wrong-28 it can.

**Fix.** It gets the ceiling of the rows before it. That costs one column in spaces with `maxIds`.

**Test.** `FullSpaceTest` failed without the fix.
