# A gateway among a thousand hosts

## The problem

Among 1,000 nodes, results left the gateways 36 ms after the hosts had them, and any delay took long to drain. The one gateway whose figures were kept had a query thread that was 89% busy, and 81% with 0.5.0.
The drill had missed that. It has a hundredth of the queries, and charges by a list of prices.

`ManyHostsBenchmark` gives one real gateway its full 37,500 queries, on four streams, among real hosts and relays. With 1,024 hosts it took 0.85 of a core, and **40% of that went on working out the streams' progress**.
The relays' bundles come at different times, so a stream gets about eight progresses in a round. Each walked a linked map of 1,000 hosts several times, and joined a set of 9,400 bits for each host that was behind, of which 12 were set.

## Changes

- A host's set keeps only the words in use.
- The hosts are in an array, and one without news costs a comparison.
- The test whether all are level starts at the host that last failed it.

They were not measured apart. Before them the joining took 16%, the walks 15% and that test 12%. The figures are cores of the query thread, on a busy machine. All pairs but the first ran at the same time.

| Hosts; round | Before | After |
|---|---|---|
| 1,024; 47 ms | 0.85, 0.79 | 0.48, 0.52 |
| 196; 16 ms | 0.28 | 0.28 |
| 4; 8 ms | 0.09 | 0.08 |

## On 200 machines

In one run with 1,000 nodes, results left the gateways 19 ms after the hosts had them. Once warm, the p99 was about 190 ms for 280, with 0.01% stale, on 67 cores. None of 17,778 answers was wrong.
That does not show what these changes gave, because **15 gateways were at work by mistake**, each about half busy. The large nodes had joined first, so the role spread over them, and a new leader kept that number. That is mended.

## Tried or reckoned, and not kept

| Option | Result |
|---|---|
| Results wait up to 8 ms for each other, and not 3 | 0.40 cores against 0.41 |
| A map that follows the views' changes, in place of being rebuilt | Rebuilding took about 0.02 of a core while the drill's map was being redrawn, and nothing when calm. Not built. |
| More gateways | Every host pays for each ([562](562-the-check-on-200-machines.md)) |

What is left is flat. The queries on borders take about a third, and frames, orders and the judging of hosts together a quarter.
