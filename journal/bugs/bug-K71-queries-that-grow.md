# K71: queries that grew ended the largest stream

**Found by** an independent test, run by a model.

**How it showed.** A gateway whose room for standing queries was nearly full let in a burst of nearest queries. They had to look further, and its largest stream was ended.

**Cause.** A nearest query is let in with one part. Whether it needs more shows only later, and the one remedy for an overdrawn room was to end a stream.

**Fix.** The largest stream's queries that have grown are set aside, newest first, until the room is within its limit. They are stale as `costly`, and come back once their parts fit, as those of a closed mirror do. A stream is ended only if it has no such query.

At first they never came back after a shortage of cars, as the independent test of calls found, run by a model: 9,215 of 9,810 stayed stale. A query kept its wide reach, and asked for room for all of it. Those of a closed mirror had the same fault.
Now one comes back to its own box, and asks for room only if it must widen. In that test all 9,839 came back, and all 12,000 with mirrors.

**Rejected.** Charging each query for all the parts that it might need would refuse most that fit. A check at each placing comes too early, since merges fill later.

**Cost.** A subscriber whose queries do not fit now keeps its stream with some of them stale, and is not sent to another node.

**Test.** `GatewayMemoryTest.aBurstOfQueriesThatGrowEndsNoStream` was expected to fail, and `thoseThatAreSetAsideInAShortageComeBackWhenItIsOver` failed with the first version. `QueryGatewayTest` asserted that such a stream ends, and now asserts that it stays, within the same memory.

**What is left (K193).** A third independent test, run by a model, saw 2 to 8 of about 9,850 watches stay aside. A query that has lacked room may use only half of the overdraft, so borders that took more than that before do not all fit again. Giving it the whole would let the wide ones of a shortage push out healthy queries, and was not tried. `GatewayMemoryTest.soDoThoseOnBordersInAFullRoom` is expected to fail.
