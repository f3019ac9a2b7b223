# queries-1: a crowd still ended nodes of 64 MB

**Found by** a test of the fix for [crash-3](bug-crash-3-crowd-enters-circles.md), run by a model.

**How it showed.** Three nodes of 64 MB held 20,000 cars and 6,000 standing queries. Up to 10,000 cars reported from a stadium in one
request, and nodes ran out of memory: in 8 runs of 8 on four busy cores. One run at 96 MB lost a node too.

**Cause.** Two sizes did not follow the heap. Five heap dumps showed them, three before the first change and two after it.

- A region's covers stayed in the slab of its queries' rows until they took 2 MiB. That slab never shrinks, and a crowd's growing lists
  leave their old blocks in it. These slabs were the largest thing in the heap, 9 to 10 MB, and shedding queries frees none of that.
- The node's room left 15% of the old generation spare, which is 9 MB here. The next copy of one slab of 6 MB takes that much, and a
  burst also grows some twenty buffers to about 1 MB each.

**Fix.** Covers move to their own slab, which does shrink, at a 128th of the room for parts if that is less than 2 MiB. With only that,
2 runs of 4 still lost a node. The node's room now also leaves 24 MiB spare, as far as its floor of 65% allows. With both, no node was
lost in 13 runs at 64 MB, 4 at 96 MB and one at 128 MB. The second change was not run alone.

**Cost.** Nodes whose old generation is under 160 MiB shed sooner: a heap of 64 MB at 41 MiB, not 48. Under 1 GB of heap, covers are
copied to a new slab sooner, which was not timed. At 64 MB this load gets all its streams ended with an error, before and after, and
even without a crowd. At 96 and 128 MB some streams stayed, and the 240 counts that were checked in them at the end were right.

**Not done.** This is a margin, not a bound. Buffers and a slab's copy are still not charged before they grow, and the floors of 32 MiB
of unheard results and 8 MiB of backlog stay. Neither floor was near its limit in any dump.

**Test.** `CoverListsTest`, and `HeapWatchTest.aSmallHeapKeepsALargerShareSpare`. Each fails without its change. No test in the
repository runs this load on a real heap of 64 MB.
