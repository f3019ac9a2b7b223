# Choosing the gateways

## The problem

Every node with `--api` was a gateway. A gateway gets each cut and the whole map, hears from every host, and holds up every other gateway's proof of freshness. So the same command line on 200 machines could not work, and an operator had to count gateways by hand.

## Options

These two were weighed on paper.

| Option | Cost of a node that clients do not use |
|---|---|
| All stay gateways, and the status points clients to a few | Still a cut and a report each way, 70 times a second for each node, all at the leader |
| The others stand by, give the status, and refuse the rest with the gateways' addresses | A heartbeat |

The second was built. To the ledger, a node that goes on standby is a removed gateway, and one that comes off it is admitted again, so no new rule of safety was needed. A gateway stands by only when its last stream has gone.

## How many

Each row is one run at the full load with the same command line on every node. There were 15 or 16 machines of four cores, and the rest were smaller.

| Rule | What happened | Freshness p50 / p99, ms |
|---|---|---|
| A new leader takes every node with a copy for a ledger node (`d7dc966`) | An election while copies moved made 15 ledger nodes, five of them with one core. | 100 to 630 / 170 to 1,170 in single seconds |
| The count is in the state. Gateways grow by their process's CPU too (`851a257`) | Compiling looked like load. Nine gateways pushed the ledger onto the leader's machine and two of one core. | Most writes refused |
| Gateways grow by their query threads alone, and no role grows onto a smaller node (`b700a09`) | Six gateways and nine ledger nodes, on exactly the 15 large machines | 65 / 126 |

The last run's small machines had two cores, and the others' one. Its rule does not see a load of writes alone, so such a cluster must pin its gateways.

## Five times the density

| Roles | Growth | Result |
|---|---|---|
| Chosen by the cluster | 12 to 64 machines in 50 s, while the load rose to 10,000,000 updates a second in 110 s | Collapse. Each wave of joins made gateways that were dropped again, the overload grew them to 32, and nearly all regions were lost and rebuilt at once. |
| Pinned | 26 to 72 machines in two steps, while the load rose in 120 s | The whole load, on 45 cores, with p50 67 and p99 310 ms |

After the first run, newcomers start on standby, and gateways and ledger nodes get a quarter of the nodes each at most. [Later runs](59-five-times-the-density.md) went further.

## Slow machines

Taking work from a slow node needs an entry, and a leader with a tenth of its CPU commits none: writes were refused for 11 s, until it lost an election. Its successor then judged nobody for 45 s, so a slow ledger node kept its shards for all of its 8 s. Now a leader hands over by its own late timers, and a new one judges after 4 s. [Sizing](../docs/sizing.md) has the results.
