# Relays across machines

## The problem

On 200 machines every ledger node sent a message to each of 182 hosts at each cut, and every gateway exchanged two with each. Their links were full at a pace of 28 ms, and p99 freshness was 193 ms ([04](04-many-machines.md)). The relays of that time bundled only the nodes of one machine, so they did nothing here.

## Options

| Option | What it saves | Built |
|---|---|---|
| Send each watch to the gateway for its place | Gateways' messages, by the number of gateways. None of the ledger's. Clients would need the map. | No |
| Quick cuts for acks, slow feeds for hosts | Ack time. Freshness would get no better. | Only as `--feed-every` |
| A log for each region | The ledger's messages. None of the gateways'. | No |
| One relay for each group of about √hosts | Both: 14 messages for 182, and one each way for a host. It adds two hops. | Yes |

The old relay waited a fixed 6 ms. The new one waits until all its senders have reached the snapshot, which a host or a gateway must do anyway.

## 200 machines at the full load

Each row is one run, on different virtual machines.

| Design | Region machines | Cut every | Freshness p50 / p99, ms | Ack p99 | Messages a second |
|---|---|---|---|---|---|
| Direct (`fcc7181`) | 2 cores | 28 ms | 100 / 193 | 157 | 171,000 |
| Relays (`d7dc966`) | 1 core | 14 ms | 49 / 490 | 110 | 86,000 |
| Relays, a quicker pace, a thread for the relay (`851a257`) | 1 core | 11 ms | 165 / 442 | 103 | 81,000 |
| The first pace again (`b700a09`) | 2 cores | 14 ms | 65 / 126 | 78 | 87,000 |

The second row's p99 comes from its first two seconds, in which the bench was still catching up. Its later seconds had 64 to 164 ms at one client. In the third row the relays' machines were at 99% of their one core, tunnels included, and the leader's at 98% of two. So the wrong guess was that relays had taken packets out of the pace altogether. They are the new limit, and their work grows with the root of the hosts, as the pace now does.

The third row's machines were also slower, with about 1.6 times the CPU for the same work, so the pace is not its only cause.

## 1,000 nodes

At three quarters of the full load on 200 machines (`d7dc966`), single seconds had a p50 of about 90 ms and a p99 of 124 to 294 ms. With one relay to a machine, at the full load, they had been 230 to 270 and 340 to 410.

Freezing the leader of that cluster stopped acks for 3 s, and writes were refused at times for 13 s more. Then three things changed: the new leader sends the views that it inherits 16 at a cut, and not all at once; it looks only at the members that lack theirs; and its machine got four cores, not two. At `--scale 0.02` on 14 machines, a killed leader then left results stale for about 1.7 s. The election took 0.89 s, the first cut 0.44 s, and 0.3 s went on the second round of planning, which is now put off. Agents had kept their connections to all voters open in both runs.

## What failed

- **A cold start under load, at 1,000 nodes.** In the one attempt at the full load, all nodes started together, each voter had led twice within 90 s, and the load began before the cluster served. Two voters of three were then frozen for 6 s by mistake. 35 s later the map still had two regions, both building. The likely cause is that a region of millions of objects cannot be loaded by a small node, and only a serving region is ever split. [36](36-a-map-that-is-too-coarse.md) has the cure.
- **A zone that returns.** A third of 200 machines was cut off for 10 s, and the rest were fresh after about 4 s. When it came back, results were stale for 15 s and some writes were refused. Those were the machines of the third row. [58](58-losses-in-a-large-cluster.md) has the causes.
