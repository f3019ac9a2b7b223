# Levels and rolling upgrades

Every upgrade stopped all nodes, and had no way back. The greeting demanded one version, and a folder was raised as soon as most voters ran the new release.
[364](364-levels-traps-and-plan.md) says what a level decides. This entry is about how a node learns the level.

## The problem is order

A node must not store anything of level 6 while its folder still says 5, or the earlier release would open that folder and misread it.
But the news of a commit reaches a node by several ways that have no order among them: the Raft log, a view, a step, a peer's batch, an image.

| Option | Why not |
|---|---|
| The level comes with the view | A batch from a gateway that had its view first overtakes it. The ledger would have to turn that batch away or park it, and so would each later user of a level. |
| The greeting names the level | Connections outlive a commit. All would have to be made anew at one moment, under load. |
| **Every message names its sender's level** | Chosen. It costs three bytes a message. |

Only the last was built. `Border` already stamps and checks every message, so it raises the folder before it delivers one of a higher level. That blocks one actor for one sync, once for each upgrade.
No actor needs to know how the level travels: it asks `env.level()`.

The commit is still a change of the configuration. That orders it with the admission of members, and gives each step its level for replays.
The greeting only names the release's newest level, and neighbours accept each other.

## What was wrong at first

- A new folder has the oldest level of its release. An empty node of the release after next would have raised a whole cluster with its first message. So a node sends level 0 until it has joined.
- A message of an unknown level stopped the node. `aMangledMessageStopsNoNode` then failed on one changed byte. Now such a message is dropped, and only one to the agent stops the node.
- Files were all stamped with the newest format. A release of level 6 would have written 6 into every checkpoint before the commit, and so closed the way back. A file's stamp is now the level that last changed its layout.

## The test

There is no later release, so `.ci/next-level` makes one. It patches copies of four source files, compiles them against the package, and replaces their classes in a copy of it. That takes a few seconds, and leaves nothing in the product.
A flag in the product would have shipped test code, and a second Maven build takes a minute. Each patch hangs on a declaration, and the script fails with its name if that has gone.

At level 6 that build negates the snapshot in every step and notice, and calls a report from 0, 0 invalid. `.ci/extra.d/upgrade` sends such reports after each of its restarts, and expects them to apply until the commit.
At the end it kills all nodes, and checks that the replay has kept the old meaning.
