# `verify` reported right events as wrong

**Found by** a full run of the tests, in `.ci/extra.d/balancers`.

**How it showed.** One run in several ended with `WRONG_EVENTS`. A fence was deleted in the very snapshot in which a superseded report of one of its members arrived. The `leave` came a snapshot later.

**Cause.** The checker was wrong. It demands a changed fence's events before the object's next write, and counted that report as one, since it raised the version of the tags. But the tags and fields were the same, so fences had nothing to judge. The documents allow the later snapshot.

**Fix.** A late write that changes nothing a filter can see sets no such deadline. One that changes a tag, a mark or a field still does.

**Cost.** None. The failed run's record now passes.

**Test.** `VerdictTest`, "a deleted fence's leave comes after late tags that differ", whose right half failed.
