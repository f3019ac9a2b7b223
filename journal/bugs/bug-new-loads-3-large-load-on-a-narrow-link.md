# loads-3: a load that is not live still made results stale at 30 Mbit/s

**Found by** an independent try of the fix of [more-1](bug-new-more-1-live-write-behind-a-load.md), run by a model.

**How it showed.** With writers at a second gateway, a load through a link of 30 Mbit/s made results stale for 82% of the time. With `restore` it was 84%, and the command failed.

**Cause.** A live write behind one request of the load took over 200 ms, so the log was sealed, and the void load filled the link as in [heart-2](bug-new-heart-2-backlog-sealed-out.md).

**Fix.** That of heart-2. The load over HTTP then made 8% stale, and `restore` ended with 0.

**What is left.** A request is never divided, so a live write waits for a whole one. With requests of 1 MiB, results were stale for 62% of the time.

**Tests.** That of heart-2, and `NarrowLinkTest.norBehindOneLargeRequestOfIt`, which is expected to fail.
