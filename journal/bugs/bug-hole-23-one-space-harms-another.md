# hole-23: one space could stall another, or use up what all share

**Found by** the independent tests of spaces and of Kafka, each run by a model. Parts were known.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A request past one space's rate made all stale. One token took all connections. | Failed writes had no space, and connections no holder. | Tickets go by space, and `Places` shares connections. Both came with other fixes. | `SpaceLimitsTest` |
| One space was full, and another's `ingest` read nothing for four minutes after a restart. | They shared a group, which moves no partition while one member waits. | `ingest` goes on polling while writes wait, with its partitions paused. It gives a partition up after 5 s, and never commits what was under way then. | `IngestLimitsIT` |
| One space took all fences, forwarders, sources or streams of events. Its sources pushed out another's bookmarks. | Each had one limit for all. | The former limit is now one space's, and the cluster takes twice that. Fences get a quarter more memory, which one space cannot take. | `RoomForFencesTest`, `SpaceLimitsTest`, `FencesOfASpaceTest` |

**Why not equal shares.** They would lower the limits of a cluster that works today. A rule that looks at what others hold would let a restore fail by the order of its spaces. Two spaces that both take all they can still leave a third nothing.

**Cost.** With several spaces, fences can take a quarter more memory. A partition's next reader repeats the records that waited for over 5 s. The limits of fences, forwarders and sources change with level 6.

## The retention of events

**How it showed.** On real nodes with 20 MB for events, one space's flood left another 92 of its 400 events.

**Cause.** A file holds all spaces' events of a shard, and a full store deleted the oldest.

**Fix.** From three quarters full, `Thinning` takes the oldest events of the space that has most out of their file. The record names that space, so its readers get 410, also at a node that fetches the record later.
Small remainders join the file before them. Separate files for each space would have changed the format, the repair and the handover.

The first version counted one file in each job. After several quick restarts the flood outran that, so a job now counts up to 16 MiB.

**Cost.** With several spaces, events take three quarters of their room. A store that is over half full reads each file once more, and all after a start.

**Test.** `ThinningTest`, which fails without it. On real nodes the quiet space kept all 400, also through a kill of all nodes.

**What broke this fix.** An independent test, run by a model, found two faults. A reader without a cursor began in records from before its space, and then ran into the gap. `SpaceFloors` now tells it where to begin.
And deleted spaces kept an equal share, so theirs now go first. `ThinningTest` has a case for each.
The same test had a returning node fetch faster than it thinned, so whole files went. Fetching now waits while thinning is behind.

**A burst still outran it,** as an independent review, run by a model, noted. [Entry 720](../720-a-burst-costs-only-its-own-events.md) has the fix. By reading, a replay also deleted whole files, and a start in a full store raised the floor over events that the replay had yet to bring. Both have gone.
`ThinningTest` has five more cases, which fail without these. None covers the replay.

**A full disk still cost other spaces their events.** A copy had to fit into the room of new events, which a burst uses up, and then whole files went. So did they in a start on a full disk, and in a replay that did not yet know of the spaces.
Now one copy may take the part of the margin that no event or batch gets. If other programs have taken even that, no file goes, and new events wait as on any full disk.
A start thins too, and the catalog is saved before the first events of a cluster with spaces. `ThinningTest` and `FullDiskOfSpacesTest` fail without this. No test covers the saving of the catalog.
On a real node with a disk of 512 MB, a start with 25 MB free and a lower `--event-gb` left the quiet space 0 of its 400 events before, and all 400 now. A burst with 75 MB free cost it none in either build.
