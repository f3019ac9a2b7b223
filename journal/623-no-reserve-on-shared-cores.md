# No reserve on shared cores

[840](840-one-working-host-for-each-core.md) has replaced this rule.

## The problem

[520](520-a-reserve-of-hosts.md) calls up all hosts in one early step. In the placement's model that looked harmless: 1,000 hosts had their boxes at 5 s and 7% of the fleet, and 2,358 regions were built, against 2,628 without a reserve.
But the model has no cold code. One run each on 200 machines showed this.

| Nodes | As the reserve was called up, 8 s into the load |
|---|---|
| 200, each with its own core | A p99 of up to 500 ms in single seconds. The client that was looked at had no write refused. |
| 1,000, five or six to a core | The small machines were nearly full for 15 s. Results were stale, and up to 30% of a second's writes were refused. |

A host needs about two seconds of a core to load and compile its code. Without a reserve that falls in the first seconds of any load ([562](562-the-check-on-200-machines.md)). With one, it can hit a cluster that has long been serving.

## Options

| Option | Why not, or what it gives |
|---|---|
| Call up earlier | Gains about two seconds, before the small load on one machine would trigger it too |
| Call up one host of each machine at a time | The map would be drawn anew several times, and the last hosts would start cold under a large load. Not built. |
| Hosts in reserve rehearse | 1,000 nodes on one machine would compile for a minute. Not built. |
| Writes are not paced by cold hosts | Results would be stale all the same |
| **No reserve where up to eight hosts share a core** | Kept. With more, their rounds alone would fill the cores, so there it stays. |

## What it costs

Such a cluster pays for every host's rounds at any load, as 0.5.0 did. Among 1,000 nodes on 200 machines we reckon that at 30 cores or more. The first seconds of its first load are still stale.
The bound of eight is a judgement between the two layouts that were run, with 4 and 31 nodes for each of the cluster's cores.
