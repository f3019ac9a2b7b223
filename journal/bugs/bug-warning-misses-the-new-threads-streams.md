# A warning that came with moved queries did not reach their new thread's streams

**Found by** a model that read the Java client. It was confirmed with scripted gateways, and not on real processes.

**How it showed.** A query on a silent stream stayed fresh by that stream's local pongs, after two other streams had told of a failed write.

**Cause.** A watcher cleared such pongs when a warning was news to it. `Watcher.relieve` passed the warning to the other thread's `Freshness` alone, so it was no news when a stream brought it.

**Fix.** Nobody tells the streams. Each compares the time of the last warning with that of its own last progress, whenever its pongs are read.

**Cost.** None that was measured.

**Test.** `WatchThreadsTest.aWarningThatComesWithTheQueriesEndsTheLocalPongsOfTheirNewThread`.
