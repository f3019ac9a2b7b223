# history-1: snapshot time skipped a pause of most nodes

**Found by** the independent check of recorded histories, run by a model.

**How it showed.** Two nodes of three were paused for 30 s. Snapshots then were 30 s behind every clock, and a car whose time to live
had long passed was the nearest in a fresh answer, with an age of one second.

**Cause.** Each node keeps the time that the leader's polls tell it, for the next leader. The paused nodes read the last polls 30 s late, and believed them.

**Fix.** Waiting can only make a poll's time too early. So a step back of over 100 ms counts only once polls have agreed on it for a second.

**Cost.** None. A link whose delay stays high is still believed, as before.

**Tests.** `PausedTimeTest`, whose cases with repeated pauses failed before, and `KeptTimeTest`.
