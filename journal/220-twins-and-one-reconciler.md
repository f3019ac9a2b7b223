# Twins, and one reconciler

This entry was written after the fact, from the code and the commits `dba39d2` to `4b5bec6`. Only the costs at the end were measured for it.

## The problem

In 0.3.0 a box had one region. When its node was lost, the leader had to find that out, choose another host, and have the region loaded before any of its queries could be fresh.
So every timeout on that way had to be short, and a short timeout that moves data also fires under load, when moving data does most harm.

## Options

| Option | Stale after a loss | Steady cost | |
|---|---|---|---|
| Rebuild at once (0.3.0) | Detection and loading. [One lost relay](58-losses-in-a-large-cluster.md) took 11.4 s. | None | Replaced |
| A second region that keeps the objects and has no queries | Detection at the gateway, and a search for each query that moves | Rows, bytes and memory twice | Built |
| Both regions run every query | Detection only | The whole index twice, and every result twice on the wire | Not built. The index is the largest stage. |

Twins need no protocol, since each is an exact view of the same snapshots. That let repair be slow: a node is removed after 8 s, and all steps share a tenth of each thread.

## What placement learnt on the way

| Seen | Change |
|---|---|
| Shares kept moving in steady traffic. Rows cost more in a region that has queries, and that passed for a slow host. | The cost of having any queries is measured apart (`9f83be9`). |
| A model of noisy hosts showed steps that only noise or overload had caused, a crowd whose copy came and went, and twins that missed one node of five. | An excess is summed over time, and bounds widen with the noise (`8977f5b`). A move takes a wider gap than a shift of shares (`a217fa5`). |
| In `gates` one thread was saturated for a second in every six, while its mean looked fair. | A crowd is spread for its bursts, and the p99 fell from 194 to 77 ms (`80d2f01`). |
| A region that stands by takes memory but hardly any time, so it went to the fullest node, which then had all new ids refused. | Memory is a rule of its own (`cf0ab1f`). |
| Hosts could not load the new boxes while they still had the one that was far too large. | The switch does not wait for those hosts (`4b5bec6`). |

## What the second copy costs

`rush` at the full load on five nodes, at `7bae2e2`, when the servers took 8.8 cores. The cores are shares of one CPU profile, and the rest is counted.

| | |
|---|---|
| Rows and expiry in the regions that stand by | 0.23 cores |
| Their half of sorting, sending and receiving rows | About 0.15 cores (estimated from the frames that run once for each copy) |
| Wire | 75 MB/s of 954, at 37 bytes a row |
| Memory | 720 MB, at the 180 bytes an object that the index then counted |
| Messages and wake-ups | None, since every node has active regions too |

That is about 4% of the cores. Applying a twin's rows only every few snapshots would save nothing: a round touches 500 of a region's 130,000 records, so no batch that a takeover could wait for meets one twice.

## What it buys

Five nodes on eight shared cores, at scale 0.12, one run. No answer was wrong.

| Fault | Queries began to move after | City-seconds | Longest stale |
|---|---|---|---|
| The leader's node frozen for 5 s | 176 ms | 0.029 | 233 ms |
| The next leader's node killed | 154 ms | 0.0003 | 41 ms |
