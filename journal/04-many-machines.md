# 200 machines and 1,000 nodes

All runs are at the full load on virtual machines whose traffic goes through tunnels in user space. One machine moves about 50,000 packets a second at most, and round trips grow from 2 ms to 15 ms well before that. There were 3 voters, 6 gateways, 9 ledger nodes and 182 two-core machines for regions. Each row is one run.

## Problem

The first run on 200 machines had an ack p99 of 300 to 900 ms and was often stale, with the region threads 7% busy. On the gateways the tunnel's busiest process used 72 to 88% of a core. Packets were the limit, not work.

Each gateway sent 8,000 to 9,000 orders a second, one for nearly every watch, and each order got a frame of its own in reply. Each ledger node sent 13,500 messages a second.

## 200 nodes

| Design | Cut every | Freshness p50 | p99 | Stale |
|---|---|---|---|---|
| Orders leave at once (8897032) | 16 ms | 150 to 220 ms | 400 to 1,500 ms | 10 to 80% |
| Orders leave once a cut and are answered in the regular frame; the pace grows with the root of the hosts (fcc7181) | 28 ms | 100 ms | 193 ms | 0.3% |

Both changes went in together, so their shares are unknown. The first row gives the range of single seconds at one of five clients.

## 1,000 nodes, five or six to a machine

| Design | Cut every | Freshness p50 | p99 | Ack p99 | Stale |
|---|---|---|---|---|---|
| Every node is reached directly (64a5bad) | 62 ms | 400 to 600 ms | 780 ms and more, with up to 12% of writes refused | 580 ms and more | 99% |
| One relay to a machine | 64 ms | 230 to 270 ms | 340 to 410 ms | 220 to 280 ms | 40 to 80% |

These are ranges of single seconds at one client, after the warm-up. The relay stayed. It costs about 15 more cores in all, and one process's failure now stalls its whole machine until the next view.

## What still missed

[Relays across machines](56-relays.md) came after this.

A write and its result cross eight hops, of 5 to 10 ms each here, and wait for a cut. On top of that the proof of freshness trails by two cuts, so at a pace of 64 ms it often passes its 430 ms limit while the true age is half that.

1. Send each watch to the gateway for its place. A gateway would then talk to a sixth of the machines.
2. Keep the cuts quick and feed the hosts only some of them, so that acks and the proof do not pay for the fan-out. `--feed-every` does this for crowded local clusters.

The rival design, with a log for each region, was not built. It would remove the fan-out from ledger nodes to hosts, but not that from hosts to gateways, which filled its link first.

## Wrong guesses

- 200 small JVMs on 40 cores were expected to be bound by messages. They were bound by their optimizing compilers, which took 4.7 of each machine's 8 cores for minutes.
- A five-machine run that had become three times slower looked like a regression. One of its machines was losing 31% of its CPU to other tenants.

## Growing and draining

Five and more machines, at a tenth of the load: from 3 nodes to 12, drained to 5, and each restarted in turn.

1. The seven drained nodes stopped together, and the five that were left waited for a majority of twelve for ever. A drained node now says that it leaves when it gets SIGTERM.
2. After that no write was refused, and `verify` saw 77 ms stale at most. But the bench's 30,000 queries were stale for 20 s when two gateways joined. In a separate run the client's one watch thread went from 48% to 95% busy at that point.
3. Moving queries a quarter as fast was the guess, and it was wrong or not enough: 19 s.

Later runs were on one machine of 28 cores, at the same load, with [the cheaper client](61-client-cost.md). The 19 s did not come back. The watch thread had probably saturated, but that was not reproduced. The whole bench now took about one core with three gateways and with eight, and no write was refused. Two other causes showed:

- **Every clean stop left all results stale for 15 to 420 ms.** The stopped gateway's mark of settled writes stood still until the leader removed it for silence. A node now says when it exits, and goes on standby at once. Four restarts in turn then had no stale result; the run was cut off before the fifth. One of seven drained nodes still did, because its two last requests fell into one round. That is fixed, and tested only in simulation.
- **Nine nodes that join at once** left results stale for up to 1.25 s, and after new nodes were eased in, for about a third of 3 s. Cold JVMs were hosts and gateways within a second of their start, and the nodes took 22 to 26 of the 28 cores. This is still open.

## Thirty minutes

Live data stayed at 0.8 to 0.9 GB a node, but resident memory rose from 1.5 to between 2.5 and 3.0 GB, because G1 added a region at each pause. With `-XX:GCTimeRatio=3` it was level from the fourth minute of a five-minute run, at 1.8 to 2.0 GB on four nodes and 3.3 GB on the fifth. That run was also much slower, on other machines, and the two have not been told apart.
