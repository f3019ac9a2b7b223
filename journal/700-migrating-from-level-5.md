# Migrating from below level 6

Release 0.8.0 no longer runs at level 5, but must open every folder. A node cannot convert its folder alone: the last commits may be only in the voters' logs, and their batches on other nodes.
So the cluster migrates, after a stop of all nodes.

## Which level

| Option | |
|---|---|
| 6, the oldest that this release runs at | It keeps a way to 0.7.0, which such a cluster has never committed to, and cannot keep the way to 0.6.0. The operator needs a second step for the fixes of level 7. A node of 0.7.0 could join in the midst, and lead. |
| **7, the newest** | Chosen. One step, as for a new cluster. No other release takes part, so every node does the same with the old data. |

A node that missed an upgrade to level 6 does not migrate. It hears level 6 from a member, and follows. For the same reason `recover` keeps a cluster at 6: survivors may run 0.7.0, and the way back must stay.

## When a folder is closed to its old release

The gate of [240](240-stuck-cuts-stuck-threads-and-lone-upgrades.md) blocked a node's start until most voters ran the new release, and then marked its folder. With `Level.NEWEST` raised, that gate also held folders of level 5. Three things were then wrong.

- `recover` could not reach a minority, since a node in the gate has neither actors nor a public port.
- A node that had missed the upgrade to level 6 waited for ever beside nodes of 0.7.0, which are "another release".
- A new folder was marked 6. If its node met a cluster at level 5, exited, and was started on 0.7.0, it would join and raise that cluster with its first message.

| Option | Why not |
|---|---|
| A flag that opens the gate for `recover` | The default would not work. And a lone node that is marked 7 stops every node of 0.7.0 that hears it. |
| Run the actors on a copy-on-write disk until the gate opens | Every migration replays twice, and `recover` must outlast a restart between two of its stages. |
| **Start at level 5, serve nobody, and let Raft find the majority** | Chosen. Only this was built. |

A folder of level 5 needs no conversion to be read, so its node starts unless it hears another release. It *awaits* a level (`Level.isAwaited`):

- `Border` drops what members at level 5 send it, and it names no level itself. So it can win an election only with the votes of this release.
- A leader that still awaits a level takes the newest. Its messages mark the others' folders, and its first change commits the level alone.
- Every process is new after a stop of all, and only a later change admits it. So no gateway has a view, and none serves, before level 7. That needed no code.
- A recovery founds at the same level. Its messages pass the border, so that it finds old nodes that still run, and refuses.

A new folder is marked 5 as in 0.7.0, and awaits its level in the same way. Folders of formats 1 to 4 are converted by a start, so they still wait in the gate for most voters.

Each copy is saved as soon as it takes its first step of level 6 or later, also in a replay. Serving does not wait for that, since a replay gives the same table. It takes about seven seconds for 64 small shards.

## What is left

A cluster of format 1 cannot be recovered, as before. Its copies' ends are known only from the committed state, which a minority cannot tell.

The code that only reads old data was not moved into one package. `Format1Table` and `EarlierEntries` use ten of the table's private classes, which would have had to become public. [The manual](../docs/formats.md) lists it instead.

## Tests

`MigrationTest` runs on the folders of three real nodes of 0.6.0, one of which lags. `CrashInAMigrationTest` cuts the power during the syncs of each fixture's migration.
It tries syncs 1, 3, 9 and so on of each actor, in half a minute. One run with every sync of all eleven fixtures passed, in seven minutes on four cores.

The fixture `0.7.0` has steps of level 6 in a folder that is marked 5, since the node that wrote it stored no level. `0.7.0-upgraded` is the folder of 0.6.0 after the real 0.7.0 has upgraded it, so it is marked 6 and its log has steps of both levels.

On real processes, a node of this build waited beside 0.6.0 and beside 0.7.0 at level 5. The first try showed that it added the file `reserve` to the folder, which now comes after the gate.
A node that had run alone went back to 0.6.0 with all its events. Three nodes of 0.5.0 migrated, and one of them alone was recovered.
