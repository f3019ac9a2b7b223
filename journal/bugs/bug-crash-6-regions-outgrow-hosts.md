# crash-6: a pile, or light tag sets on one shard, ended nodes again at every restart

**Found by** earlier rounds as two ways past the memory ceiling, and shown by the independent stress test, run by a model.

**How it showed.** 780,000 objects reported one point, and its two hosts of 72 MB exited 18 times in 50 s. With shared tag sets spread
over all regions, three nodes of five exited, and again after a restart with no load.

**Cause.** Reports of present objects are never refused for where they are, and a host took whatever its feed brought.

**First fix.** A host charges its regions to the node's room. While the node is short and they take over 40% of the heap, it gives up the
largest, a loading one first. The ledger keeps all the data. That was not enough. With 380,000 objects on one point and ten hosts of 56 MB:

| What still happened | Cause | Fix |
|---|---|---|
| Three hosts ran out of memory. | Their dumps had 18 to 20 MB in the feeds' buffers. One buffer took all of a snapshot's rows and grew by copying, the last row's id kept a dead one alive, and each ledger node could send 4 MB ahead. | Buffers of about one piece, large ones dropped once applied, and a window that follows the host's heap |
| The box was rebuilt six times a second. | The leader did not know why it was lost. | The host says so. Tries go to the host with most room, after rests of up to 16 s. |
| Queries 150 m from the pile had no answers. | No line divides a pile, so its box stayed large. | The spot gets a box of its own. A box that is too large without a pile is halved. |
| After a restart, **the whole cluster refused all queries and writes for good**, also those that would have spread the pile. | It waited until every box served. | It does not wait for such a box. |

After that no node ended, all 330 queries of bystanders were answered, before and after a restart of all nodes, and the spot was answered
again once the objects had spread.

**Cost, and what is left.** A query that needs the spot itself is stale or refused until the objects spread or a host has more heap, and for up
to 16 s longer. To answer it, a region would have to hold only some shards of its box. Hosts under 256 MB load with a smaller window, which was not timed.
Two new wire fields. The tag sets still take the cluster to about 190% of its budget. Weighing them anew would change what rows do, and was not tried.

**Tests.** `HostMemoryTest.aHostGivesUpARegionThatItsHeapCannotHold`, `UnfitBoxTest`, and `FeedTest.aSmallHostIsSentLittleThatItHasNotApplied` and
`aRegionKeepsNoLargeBufferOfRowsThatItHasApplied`. All new ones but `aHostWithMoreMemoryGetsIt` were seen to fail without the fix.
`HostMemoryTest.aBoxThatFitsNoHostIsAnswered` shows what is left, and is expected to fail.
