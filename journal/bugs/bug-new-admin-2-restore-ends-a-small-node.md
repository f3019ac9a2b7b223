# admin-2: a restore that is too large ended a small node

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** 5,000 cars with 60 long tags each were restored into three nodes of 128 MB on busy cores. In 2 of 12 restores one node
ran out of heap. It repeated at the same rate.

**Cause.** The growth limit held: in two heap dumps, tables and regions took about 60 of 123 MB. Most of the rest was writes under way, since refused rows
are sent again for 30 s. None of their limits gave way when the node was short.

| Holder | First dump | Second dump | Its limit |
|---|---|---|---|
| The gateway's idle buffers | 13 MB | 7 MB | Twice 16 MB, whatever the heap |
| The gateway's requests | | 3 MB | 64 MB, whatever the heap |
| The ledger's batches | 19 MB | 5 MB | An eighth of the heap, and unknown to the node's room |
| Rows that wait for a region | | 20 MB | A quarter of the heap. They did not count towards giving up a region |

**Fix.** Requests and the backlog are charged to the node's room. While it is short, requests keep to a 16th of it, the backlog takes uncommitted batches
up to a quarter of its size, and waiting rows count with their regions. Each pool of idle buffers keeps to a 64th of the room. What a row does is unchanged.

No node ended in 29 restores after that, most with two or three clusters on five cores. The parts were not measured one by one. The most that a full collection left
fell from 126 MB to 114 MB. That is a margin, and no proof: committed batches and messages still come in while a node is short.

**Not changed.** Just after a restore, `status` counts the old regions and those that replace them, so new ids may be refused for a few seconds.

**Cost.** A node that is short refuses a burst as overload sooner, and rebuilds a region sooner when its rows pile up. Heaps below about 1.4 GB reuse fewer buffers. Speed was not measured.

**Tests.** `SparesTest`, `BacklogRoomTest`, `AdmissionTest.aNodeThatRunsShortLetsInLittleMoreButNeverNothing` and
`HostMemoryTest.aHostThatIsShortCountsTheRowsThatWaitForItsRegions` each fail without their part. `LedgerTest.nodesThatAreShortGoOnTakingWrites` guards against too much.
