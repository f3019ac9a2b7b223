# A map that is too coarse

## The problem

A cluster of 1,000 nodes that was loaded before it served never got past two regions, both building ([56](56-relays.md#what-failed)). Only a serving region was split, and only in two. A small host that is sent millions of objects runs out of memory or queue, and the region is then rebuilt whole on the next host. Even where it loads, one region needs ten rounds to become a thousand, and each round moves every query.

## Options

| Option | Why not |
|---|---|
| Ledger nodes send the leader a sample of places, and it draws the map | A second way to choose lines, blind to queries, and new work on the busiest threads |
| Halve a building region after a timeout | Ten timeouts |
| Start from a fixed grid | A city lies in one cell of any grid over the globe |
| The host judges a loading region from its first shards, and reports many lines | Built |

Ids are spread over the shards by a hash, so the first shard to arrive is a fair sample of a 64th. The lines come in the order in which repeated splits would have made them, so the leader takes as many as it needs. A region that has kept its size reports one line, since 40 from every region would be megabytes a second at the leader.

A loading region is split only once every region's size is known. After a restart of all nodes, the first region to report would else look like the whole fleet.

## Measured

Five gateways that also keep the ledger, and one region thread, were loaded with `--scale 1`. When the ledger held all 4,000,000 objects in four regions, that node was killed, and 24 small nodes with heaps of 400 MB started under the full load. One run each, on one machine of 32 cores. Times count from the start of the 24.

| | Serving | 82 regions | Nodes that died | p99 freshness under 100 ms |
|---|---|---|---|---|
| Before (`88ed794`) | 4.2 s, with four regions | 28 s | 1 | About 24 s |
| After (`523e634`) | 3.9 s, with 82 regions | 3.9 s | 0 | About 12 s |

The four regions were split 19 to 24 ways, each within a second of being placed. These heaps could just hold a quarter of the fleet, so the old code recovered too. `CoarseMapTest` has hosts that never can.

Most of the 12 s is the new JVMs' compiling. The first attempt at this run proved nothing: a cluster without a region node refuses writes, so its ledger stayed small.
