# Results stayed stale for 10 s after an overload, and a full client applied nothing

**Found by** the bench's `overload`, with a build that printed the state of its flow control.

**How it showed.** Results were stale for ten seconds after the burst, beside idle cores. A Java client whose own thread was full had no write applied until 4 s after the burst.

**Causes.** The client dropped tags that no next report repeats. It handed nodes reports that had been made good. It did not count the wait in its inbox as an overload.

**Fix, cost and what failed.** See [1240](../1240-an-overload-that-ends-with-its-cause.md). A mark, a removal or a change of tags may now wait for up to `timeout` in an overload, though `retryFor` is shorter.

**Tests.** The three of `OverloadedWritesTest` and `DroppedWritesTest.aNodeGetsUnsentWritesOnlyOnceTheyAreAllThatIsMissing` failed before. The bench's case was run again on real processes.
