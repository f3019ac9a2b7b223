# A drain beside a stalled disk stopped all writes

Found by a tester of the operator's tools, run by a model.

**How it showed.** One of three ledger nodes had a frozen disk. A drain of another was accepted, and no write was acknowledged until the frozen node stopped.

**Cause.** A copy on a stalled disk takes steps in memory, and so looked up to date. The drained copies were taken out of the commits, and only silence put them back.

**Fix.** A node whose sync has taken over 0.6 s does not count among those that stay, so the drain is refused. Copies leave only while two others sync, and count again when that ends.

**Cost.** A drain that is asked for during a long sync may be refused, and must be asked again.

**Tests.** `DrainTest.oneOfThreeIsRefusedBesideAStalledDisk` and `copiesThatAreLeavingCommitAgainWhenAnotherDiskStalls`.
