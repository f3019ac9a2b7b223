# A lost relay took 200 nodes down

## The problem

One relay was cut off for 5 s. Its 15 hosts were dark for 0.8 s, and their twins took over at a cost of 0.007 city-seconds. Then the new relay came. A second later acks
took 1 s, after six all regions were lost, and every query was stale for 16 s. Among 1,000 nodes a profiler that attached to the ledger nodes did the same.
The simulation showed none of it, since a pass over the history takes no time there.

## The loop

1. The hosts ask for what they missed. The ledger node routed all of it in one pass, into one buffer.
2. That stalls it for over 60 ms, so all its other hosts turn to the next copy.
3. That one needs a pass too, and rests three times as long after each. Hosts turn again before they are served.
4. What they lack grows older until no copy has it.

## Changes

| Change | Effect |
|---|---|
| Catching up goes in steps of 40,000 changes, shard by shard, between the rounds. The node tells the host which shards are still to come, so the host stays. With it, relays [stay](261-feeds-from-the-own-zone.md). | The same fault costs 0.008 city-seconds at 200 nodes, and 0.05 to 0.1 at 1,000. |
| A host's patience grows by 0.4 ms for each host that its source feeds: 85 ms at 200 nodes, and 190 at 1,000. The more a cascade crowds a node, the longer its hosts wait. | See [265](265-the-check-on-200-machines.md). Not measured alone. |

To keep each change's new place in the history, so that a pass need not read the table, was not built. Those reads were under half of a pass.

## Then the collector

A lost ledger node was still fine for 2 s, and then all the others stood still together. They keep batches for the absent copy, their heaps grew from 600 to 1,400 MB,
and on these machines the first use of a page is dear and falls in a pause. Even calm young collections took 25 to 75 ms. The same build ran twice on the same machines:

| City-seconds at one client | Heap follows the data | 3 GB, touched at the start |
|---|---|---|
| A ledger node is away for 5 s | 3.6 | 0.06 |
| A zone is cut off | 2.0 | 0.18 |
| Its repair begins | Over 15, with all regions lost and writes refused | 0.09 |
| It returns | Still down | 1.6 |
| Pauses of over 30 ms on six large nodes | Dozens on each, in a run with 1,000 nodes | One |

In the first run the ledger node was cut off, and in the second frozen. [57](57-the-tail-on-200-machines.md) had found the same cause before, and the flag had been dropped to save memory on one machine.

## Wrong guess

The pass was taken for the whole cause, and reckoned at 150 ns a change. The profile gave about 50, which explains the first turn but not a stall of a second.
The threads' CPU times showed the collector.
