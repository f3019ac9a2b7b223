# crash-5: large nearest results ended a gateway, and watches by id all ledger nodes

**Found by** the independent tests of queries and of stress, each run by a model.

**How it showed.** 200 queries with k = 1,000 over cars with long tags made hosts end their sessions again and again, until the gateway
ran out of memory. 150 watches of 1,000 such ids ended all three ledger nodes.

**Cause.** Only areas' first results were paced, and entries that waited for a plan's other hosts had no bound. A ledger node parsed
and kept its own copy of each followed object's labels, and sent all first states at once.

**Fix.**
- A host starts no part while a window's worth of results is unconfirmed, counting the most that started nearest parts may send.
- Waiting entries have a limit. Past it a nearest query folds them into its members, which are charged, and an area rests.
- A ledger node shares the table's bytes for labels, and keeps 2 MiB ahead of the gateway at most. It charges each id, and refuses
  those without room. Their queries rest, and go to no other copy.

**Cost.** Three new fields between nodes. Large first results come at 8 MiB a round trip for each host.

**Test.** `HostMemoryTest.largeFirstResultsWaitForTheGatewayAndEndNoSession`, and `ManyIdsTest`.
