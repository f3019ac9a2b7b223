# Nothing waits for everything

## A new leader's first cuts

A new leader made no cut until most members had answered its polls, which among 1,000 are 500 round trips through one cold thread. But only the gateways' leases need that majority, and a gateway still holds the one that the old leader gave it.
So the leader now polls the voters first, takes the time from them, and cuts for at most one lease's length without a majority. Such cuts renew no lease, so a minority refuses as soon as before.

The other design was to hand the old leader's proof to the voters in its polls. That needs a round trip to be safe against a delayed poll, and leaves less of the lease. It was not built.

## A restart of all nodes

One hole in the map refused every write and query. Now only a new cluster waits for its regions, which are empty. After a restart, writes apply once every shard has a copy, and a query waits only for its own boxes. The price is that `/readyz` passes while some queries still wait.

## Drills

These are simulated, with `cluster/simulate drill N FAULT --seconds 4 --stands-for 500` and one seed. A drill has no collector, and has missed collapses before. None of this was run on separate machines.

| Nodes | Fault | Longest stale, ms | City-seconds | Longest write, ms |
|---|---|---|---|---|
| 200 | The leader or a gateway is lost | 0 | 0 | 144, 167 |
| 200 | A link is broken one way, in two places | 0 | 0 | 61, 46 |
| 200 | A gateway or a ledger node has a tenth of its CPU | 0 | 0 | 176, 60 |
| 200 | The leader has a tenth of its CPU | 160 | 0.01 | 321 |
| 200 | A zone is cut off, three times | 120 to 331 | 0.06 to 0.09 | 281 to 409 |
| 200 | All lose power; from their start | 5,817 | 5.8 | 9,490, outage included |
| 1,000 | The leader is lost; it returns | 14; 33 | Under 0.01 | 216 |
| 1,000 | A zone is cut off for 3 s, on two builds | 869, 824 | 0.27, 0.15 | 386, 393 |
| 1,000 | It returns, which **misses the target** | 2,182, 316 | 1.4, 0.01 | 612, 299 |
| 45 | A zone returns, twice, before the fix below | 517, 513 | 0.5, 0.5 | 155, 170 |
| 45 | The same after it | 0 | 0 | 166, 104 |

## A return that made everything stale

Requests that had waited out a partition reached their gateway when it healed. They still said that their sender held writes back, which made all results stale for 400 ms, although those writes had long applied elsewhere.
I first ignored that word in any request that was over 500 ms old. But on a slow link all requests are, and their word is true. So it is ignored only in the first moment of a rush of late requests.

## Two old seeds

Seed 900873 of [374](374-sweeps-after-the-protocol-changes.md) was [a bug](bugs/bug-dead-host-without-twins.md). Seed 704027 is none. The cluster had only two machines left, lost one and got a third, and by design a machine and its successor do not add up to three.
`SpreadCheck` counts three, from a list of voters that holds both for a moment. The check was left as it is.
