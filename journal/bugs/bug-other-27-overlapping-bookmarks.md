# other-27: the later of two overlapping bookmarks was dropped

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** One Java client called `saveBookmarks` twice, 1 ms apart. Both succeeded, and about two times in five the earlier stayed. Also, `fences().save` failed with a token that may only write. 0.6.0 had neither fault.

**Cause.** Since the fix of loss-4, each call reads a snapshot first. Two calls could read the same one, and the cluster took the second for a late copy of the first. A forwarder's save read its snapshot from the list of forwarders, which needs the role `read`.

**Fix.** `BookmarkSaves` has one save of each source under way. Calls that wait are joined, since a plain queue would grow without end for a caller that saves more often than the cluster answers.
Letting an equal snapshot win was rejected: a late copy of the first call would then undo the second. `Seen` reads the snapshot with an empty `Vouch`, which needs the role `write`.
The Python and TypeScript clients have neither call.

**Cost.** An overlapping save waits for the one before it, and joined calls fail together.

**Test.** `SavedPlacesTest`.
