# Bringing road maps to the nodes

A map is one immutable file of up to 1 GiB. Every host needs all of it, since a way may leave a region. A replacement must make no query fail.

| Question | Options | Chosen |
|---|---|---|
| Where is the list of maps? | The ledger's catalog, like fences; Raft | Raft. The leader already hears from every node, and must know who has a file before it commits. Each node keeps a copy, which a leader adopts if it is newer, so `recover` needed no change. |
| Is a map that is on its way in Raft too? | An entry with phases; the leader's memory | Memory. The gateway repeats its wish in each heartbeat, so a new leader learns of it, and it vanishes with its gateway. Raft gets one change for each put. |
| How do late copies do no harm? | Request ids; a version for each name | The version. Granting a wish raises it, so no wish is granted twice, and `seen` falls out of the same test. |
| When does an old file go? | When no part uses it; after a time | 30 s after it was last needed. A query has 3 s, and one that meets a host without its map is refused, never wrong. Standing queries will have to be moved within that time, or hold the file. |
| How is it copied? | A fourth fetcher; one of the three | The asking side of `CatalogRepair` became `ChunkFetch`, which both use. A file is the same everywhere, so the serving side has no state, and any holder can go on with a fetch. |
| Does a new node get regions before it has the maps? | No; yes | Yes, since a lost map must not stop the main job. Its host refuses parts by road, and the gateway takes them to a twin. |
| Where does GraphHopper run? | A process of its own; the command | The command. Its reader's old generated classes work on our protobuf, with a warning about hostile input that the command hides. No node loads them. The package grows by about 9 MB. |

The options that lost were weighed, and not built.

A put of 3 MB took 1 to 4 s on three nodes, mostly for the rounds of polls. One of 135 MB, with 718,800 roads, took 23 s on three cores that the nodes and the command shared. Building it took 24 s.

## Wrong at first

- A node that could not fetch one lost map would have counted as unable for every later put. A lost map now troubles nobody.
- A poll without orders means that there are no maps. But a node that is not yet a member gets such polls too, and would have answered 400 for a map that exists.

Both were found by reading, by the model that wrote the code.
