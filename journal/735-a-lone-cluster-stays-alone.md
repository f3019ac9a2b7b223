# A lone cluster stays alone

## The problem

A first node that was rolled back with its machine, to when it was alone, served as a cluster of one. What it acknowledged was lost.
[No node can tell that from a restart](bugs/bug-limit-1-founder-leads-alone.md). Growth from one node was also the only time at which acknowledged data of a larger cluster had one disk.

## Options

Only the last was built, so there are no numbers.

| Option | Why not |
|---|---|
| A lone node asks its operator at each restart | It must survive a power cut by itself. |
| Admit the nodes that wait at `init`, and none later | Whether a node got in would depend on a race, and the founder would still have been alone for a moment. |
| Decide by `solo` alone, with no new state | `solo` stays set beside members that keep no copies. Once the last of those has been drained and stopped, nothing shows that the cluster had grown. |
| Refuse every joiner of a cluster that has never had a second member, and record the first sign of one | Chosen. |

## How it works

The leader answers such a node's heartbeat with a refusal, before the node counts towards any majority. The node exits with the advice to restore a backup.
`Admission` sets `may_grow` in the configuration at the first of these signs, from level 7 on:

- Another node is a member, or is remembered as lost, absent or retired. That covers the clusters which grew under earlier releases.
- The leader's folder has been through `recover`. Its heartbeat says so, which also covers a recovery by 0.7.0.
- The founder lacks a role or `--api`, and has not served yet. Such a cluster is of no use alone, and `up` makes one to rehearse.

A node that brings a member's folder is always admitted, since a rolled-back founder must hear of the others.

## Costs

- Moving on from one node takes a backup and a restore, with the writers stopped, and gives a new id.
- No code for growth could go, because survivors need it. The simulated tests that start with one node mark it as a survivor, and so keep testing that code.
- A lone ledger node whose other members had no copies, and were all drained and stopped before the upgrade, counts as never grown.
