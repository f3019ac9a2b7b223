# crash-6: a pile, or light tag sets on one shard, ended nodes again at every restart

**Found by** earlier rounds as two ways past the memory ceiling, and shown by the independent stress test, run by a model.

**How it showed.** 780,000 objects reported one point, and its two hosts of 72 MB exited 18 times in 50 s. With shared tag sets spread
over all regions, three nodes of five exited, and again after a restart with no load.

**Cause.** Reports of present objects are never refused for where they are, and a host took whatever its feed brought.

**Fix.** A host charges its regions to the node's room. While the node is short and they take over 40% of the heap, it gives up the
largest, a loading one first, and reports it lost. The ledger keeps all the data. A lost region's objects are now freed at once.

**Cost, and what is left.** No node exited in one run of each script. But the data still does not fit: the box is built and given up
again and again, and its queries are stale or refused until the objects spread or a host has more heap. The tag sets still take the
cluster to about 190% of its budget. Weighing them anew would change what rows do, and was not tried. One snapshot's rows are applied
whole, so a single step that is larger than the free heap can still end a host.

**Test.** `HostMemoryTest.aHostGivesUpARegionThatItsHeapCannotHold`. `aBoxThatFitsNoHostIsAnswered` shows what is left, and is expected
to fail.
