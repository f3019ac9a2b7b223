# A recovery deleted the older copies at once

**Found** by the author of `recover`, who [noted it](../551-recovering-a-lost-majority.md). If the node with a shard's newest copy lost its disk in the seconds after a recovery, the whole shard was gone,
although another survivor had just had nearly all of it.

**Cause.** The new cluster listed only the newest copies, and each node deleted the others when it restarted.

**Fix.** All surviving copies are listed. Only the newest leap to the new cluster's first step. An older one lacks steps that no log has, so it waits for an image like any copy that is far behind,
and keeps its checkpoint until then. A second `recover` finds it, and says from when on it lacks writes. `RecoverTest` has the case.

**Not built:** a stage that copies each newest shard to a second survivor before the restart. The newest copy would be alone for just as long, only before the restart instead of after it.
The command already waits for the copies before it ends.

**Cost.** A survivor holds its older tables in memory until they are replaced.
