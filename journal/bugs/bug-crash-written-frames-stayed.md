# Streams kept the frames that they had written

**Found by** `benchmarks/every-route`, in the case `watchOnWebSocket`.

**How it showed.** 1,000 subscribers with 100 city-wide circles each ended a gateway of 512 MB with an `OutOfMemoryError`, in one run of three.

**Cause.** A stream gives up the array of its frames once a large round is over, and stops counting it. But three readers in `WatchLines` still pointed into it. A heap dump had 85 MB of those among 330.

**Fix.** The readers let go at the end of each round. The next dump had none, and the node outlived four more runs of this case and of `watch-all`.

**Cost.** Three stores for each round.

**Test.** `WatchLinesTest.framesThatHaveBeenWrittenAreLetGo` failed before.
