# A burst costs only its own events

**Problem.** A file holds all spaces' events of one shard. `Thinning` took the largest space's events out of one file per job, while any number of new records could queue on the same lane. When the store filled first, `trim` deleted the oldest whole files.

**The first design, not built.** While thinning is behind, refuse that space's writes near fences, with a limit that travels in batches as `GrowthLimit` does. It needs a report to the manager, a notice to the gateways, a column and a level. It is also too late for what is under way, and misses the events that no write makes: those of a new fence over a large fleet, and of timers.

**Chosen.** Nothing leaves the node, so it also works at level 6.

- `trim` deletes no file for room while thinning is at work. It is idle in a full store only if the disk has no room for a copy.
- Thinning cannot be outrun. The ledger already takes no step while 32 MiB of events wait for the lane, so about that much arrives during one job. A job that is behind takes up to 64 MiB, from any number of files and spaces.
- A file counts its spaces' bytes as it is written, and closes as soon as it is full. Only files from before a start are read for that.
- In a cluster with spaces, a store in which only one has events is thinned too, though only at its limit. A whole file would raise the floor over another space's events in an open file, or in memory.

**Rejected.** Stopping the ledger whenever the store is over its limit. After a restart with a lower `--event-gb` it would stand until the whole excess had gone.

**Measured** on one real node with 20 MB for events, on four cores of a busy machine, once each. For 25 s, three writers moved 1,500 objects in and out of 200 fences.

| | 0.7.0 | Now |
|---|---|---|
| Events that the quiet space kept, of 400, before and after a kill | 0 | 400 |
| Events in the burst | 19.9 million | 12.0 million |
| Most bytes of events on disk | 36 MB | 89 MB |
| The quiet space's slowest write | 0.74 s | 1.19 s |

With 500 MB, the quiet space also kept 0 and 400. The burst had 35 and 25 million events, the files reached 527 and 494 MB, and the quiet space's median write took 0.16 and 0.22 s.

**Cost.** A burst passes the limit by some tens of megabytes, or by more just after a start, while old files are being counted. One that saturates the disk slows every space, as any such writes do. `writesPerSecond` is the guard against that.
