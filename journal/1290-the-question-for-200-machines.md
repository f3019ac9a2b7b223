# The question for 200 machines

The brief's own size is 200 machines. There 0.8.0 was 1% stale at a p99 of 258 ms, and 0.7.0 never ran on the same ones ([1051](1051-the-release-on-many-machines.md)).
One machine holds that many nodes only at a fraction of the load, and has no links. So it cannot answer these:

1. Is `rush` at the full load fresh on 200 machines, with a p99 of 150 ms? Is it worse than on 0.7.0, in turn on the same ones?
2. Do 1,000 nodes on those machines keep to eight gateways, where only the large machines have `--api`? That was [K131](bugs/bug-k131-gateways-grow-among-small-nodes.md), whose fix has run only in the simulation.

The layout is that of 1051, so that the figures compare: 24 machines of four cores and 176 of one, in three zones. The bench gets three of eight cores.

## The answer

**0.9.0 is about level with 0.7.0 there, and meets 150 ms in two runs of three. No run of either was wholly fresh.** 1,000 nodes kept eight gateways.

The build is 5470455d. Each row is a new cluster, with 60 s of warm-up and 30 s measured, in the order of the runs. Times are in ms. The small machines ran with `STARLING_NODE_SIZE=small`, and the bench was given all 24 large ones.

| Release | Nodes | Cores withheld: servers, bench | p50 | p99 | Ack p99 | Stale | Server cores | Answers checked |
|---|---|---|---|---|---|---|---|---|
| 0.9.0 | 200 | 12.7, 3.6 | 61 | **210** | 110 | 0.30% | 28.0 | 18,583 |
| 0.7.0 | 200 | 13.9, 1.5 | Lost | | | | 27.3 | |
| 0.9.0 | 1,000 | 17.8, 3.5 | 64 | **152** | 83 | 0.13% | 34.6 | 18,634 |
| 0.9.0 | 200 | 16.2, 1.6 | 58 | 139 | 69 | 0.12% | 27.2 | 18,645 |
| 0.7.0 | 200 | 11.5, 1.1 | 50 | 131 | 74 | 0.07% | 26.0 | 18,693 |
| 0.9.0 | 200 | 11.4, 1.1 | 55 | 120 | 62 | 0.02% | 27.7 | 18,317 |
| 0.7.0 | 200 | 16.2 | 59 | **237** | 76 | **11%** | 28.2 | None |
| 0.7.0 | 200 | 11.8 | 55 | 126 | 66 | 0.01% | 26.9 | None |

No checked answer was wrong, and those runs counted all 4,000,000 objects and applied every write. No node exited.

**Three runs of 0.7.0 are incomplete, by mistakes in running them.** In the first, the script ended a part of the bench while it wrote its record. For the last two, one part's record was not fetched before the machines were given back.
Their figures are of the other two thirds of the load. The same reckoning gives 124 ms and 0.05% for the complete run, so it flatters a little.

So 0.8.0's 258 ms were probably its machines, which withheld twice as many cores. 0.8.0 itself was not run again.

## Where the time goes

This is the third run of 0.9.0. The limit is 11 ms, for ten hops and two syncs, and about 2.3 cores.

| Share of a machine's cores | Half of the machines | 90% | The last |
|---|---|---|---|
| Small: the node | 8% | 10% | 13% |
| Small: withheld | 1% | 6% | 34% |
| Large: the node | 13% | 20% | 23% |
| Large: withheld | 4% | 16% | 32% |

Of all 272 cores, 27 computed, 26 were in the kernel, mostly for the virtual network, 0.5 waited for disks, 11 were withheld and 207 idle. So the machines mostly wait for the next round.
The worst seconds of the first run were those in which the bench itself was late. What stands in the way of "fresh" is that one late sender or gateway marks results, as it must. These runs cannot separate that from the servers' share.

## A further question

Does the heap level off in an hour at the full load (K136)? That takes a whole machine of 32 cores for the hour, and no more. [It does](bugs/bug-k136-the-heap-seemed-to-grow.md).
