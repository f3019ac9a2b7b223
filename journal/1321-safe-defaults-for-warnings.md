# Safe defaults in place of warnings

An independent review, made by a model, listed six places where a warning or an option stood in for a safe default.

| Place | State |
|---|---|
| A node that cannot write its note only warned, and then refused its first restart. | It now refuses to start, unless it has `--cluster-id`. The trial writes and deletes one file, and only while the node has neither the id nor a note. |
| A tokens file that is mounted by itself | Already refused |
| `restore` merged unless it found a doubt. | It already names all that it cannot prove, and older backups need `--merge`. |
| Forwarders' default names could collide. | They no longer can. |
| A sole survivor warns that its note must be kept. | It already takes no write while it is alone, so a folder that is rolled back to that time takes none either. The warning stays for what is left: with no other seed and a lost note too, it would answer from its old data. To refuse a second node would keep that cluster from ever taking a write. |
| `ingest` survives an offline partition only with `--partitions`. | It stays. The default is the safe side: it waits, where reading on could reorder an object's reports. |

## Looked at, and left

**Tables in one zone.** `LedgerDisks.findAllTablesTwice` counts disks, and not zones. If one zone is away and a second loses its disks, writes are acknowledged while the tables are in the third alone. Holding them back would save no write that was acknowledged before, and losing that zone's disks too is outside the assumption that disks go bad one at a time. It would add an outage for the whole refill, so it was not changed. `status` has a problem throughout, and `/settledz` now fails.

**What a space learns of the cluster (K24).** The parts of a `forget` could be hidden only by giving every shard the most parts that any can have, which makes each `forget` as dear as in the largest cluster. A space would still learn the same from the time of its calls. It stays open, with `SideChannelsTest`.
