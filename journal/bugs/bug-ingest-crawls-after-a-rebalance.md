# `ingest` crawled after it had given partitions away

**Found by** a model's reading of the code, and then shown on real processes.

**How it showed.** Two processes joined a first one on a grown topic of 24 partitions, with cooperative rebalancing. Of a backlog of 288,000 records, 9,181 were done after 90 s.

**Cause.** `Reader` kept the offsets of revoked partitions, and `TimeOrder` divided its room by their number. Once the room was full, a partition got one record from each fetch, while the merge waited for it to fill a larger share.

**Fix.** Those offsets are forgotten with their partitions. The same backlog took 17 s.

**Cost.** None.

**Test.** `ReaderTest.revokedPartitionsLeaveTheirShareOfTheRoomToTheOthers`.
