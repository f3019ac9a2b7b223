# Stopping many nodes at once

Kubernetes scales a parallel set from six pods to three by sending SIGTERM to three at once. Each handed over its regions and kept its copies, as for a restart.
That took the majority, and all copies of some shards. A rollout can likewise stop a second pod of three while one is down. Neither asks the disruption budget.

| Option | Verdict |
|---|---|
| `OrderedReady` | Not built. After all pods were down, the first is never ready, since it needs the others. |
| `OnDelete` | Not built. It helps with rollouts only, by having none. |
| A hook that runs `drain` | Not built. Every restart would move all copies, and each pod would need an admin's token. |
| The leader judges all stopping nodes together | Chosen. It works under any supervisor. |

If the rest could not serve without the stopping nodes, and at least three that keep copies stay, their drains become full ones that end with a restart. Otherwise they
are told why they should wait. A node waits for as long as `--stop-within` allows, which the manifest sets to two hours.

## Runs

The manifest ran under the API server, scheduler and controllers of Kubernetes 1.34.3. A script stood in for the kubelet: it ran each pod as a local process, probed it,
and gave it its zone's label. Nine machines lay 5, 2 and 2 in three zones. 300 cars reported ten times a second, on a machine that was busy with other work.

| Step | Took, s | Longest gap in writes, s |
|---|---|---|
| 5 pods, which were placed 2, 2 and 1, to 6 | 8 | 0.2 |
| To 3 | 9 | 0.4 |
| A rollout while one of three is down | The pod stayed `Terminating` | 0.2 |
| That pod returns, and the rollout ends | 82 | 0.4 |
| To 0, and to 3 again | 2; 6 | |

The backup job saved all 300.

**The first run lost the cluster** (4ba41eb7). The leader changed during the handover, and all three pods took 0.9 s without a status for the cluster's end. They left with the only
copies of five shards. A node now waits a quarter of its time, up to a minute. So a node without a majority takes 3 s longer to stop.

**Stops could also give up a zone** without an operator, which [the sweeps](475-fresh-seeds-after-flow-control.md) found. They now become drains only if three machines and zones stay, where there were three.
