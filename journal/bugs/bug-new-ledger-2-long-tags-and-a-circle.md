# ledger-2: cars with long tags and one circle ended a small node

**Found by** the independent test of the ledger, run by a model.

**How it showed.** Three nodes of 128 MB held 6,000 cars with 2.3 kB of tags on average. Half of them moved each second, while one caller asked
for circles of a few kilometres. A node ran out of memory within 10 s, in three runs of three. It also showed at 256 and 384 MB.

**Cause.** Seven heap dumps had no single culprit. Labels are copied about ten times between the table and the caller, each buffer kept its largest
size, and the steps were sized for large heaps: 8 MB of rows, 8 MB for one change, 16 MB for one settle, and no bound on the backlog of a lone area.

**Fix.** The steps follow the heap. At 128 MB they are 1 MB of rows, 0.5 MB for a change, 1 MB for a settle and 4 MiB of backlog. Large buffers grow by less
and are let go sooner, and a host's waiting rows are charged to the node's room. With steps four times as large, nodes still ended in four runs of six.
With these, none did in three runs of 50 s.

**Cost.** On heaps under 3 GB, large changes are put off sooner, and their queries start again. Under 300 MB first results come in smaller pieces. An
area whose backlog passes a 32nd of the heap rests even if it is alone. Under that load, about one circle in seven was refused for lack of memory.

**Not done.** This is a margin, and no bound. The buffers of results are still not charged before they grow.

**Tests.** `RoomTest.aChangeTakesOnlyASmallPartOfTheRoom`, `FeedTest.aSmallLedgerNodeGathersFewLabelsAtOnce` and
`GatewayMemoryTest.oneAreaKeepsOnlySoMuchForAHostThatIsLate`. Each fails without its change. `MixedLimitsTest` mixes all kinds of input at their limits on
whole nodes, but in the simulation, where a heap is only the account's figure. So it would not have found this.
