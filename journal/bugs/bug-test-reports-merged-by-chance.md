# A test of a parked car's reports failed by chance

**Found by** a run of CI on a busy machine.

**How it showed.** `HttpWatchTest.soIsEachOfItsReportsToAStreamThatAsksForThose` got the line of snapshot 4, and expected that of 3.

**Cause.** The test was wrong. It sent three frames without reading, and a stream rightly merges the frames that wait for it.

**Fix.** It reads each frame's lines before it sends the next, so it also checks that the repeated result brings no line. While there, `reports=true` was found to be
ignored beside another parameter, and a `POST` with it not to be known as a stream at a node that stands by. Both are fixed, at no cost, and `StreamOpeningsTest` has the second.
