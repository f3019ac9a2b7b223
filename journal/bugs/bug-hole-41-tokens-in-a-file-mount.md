# hole-41: a renamed tokens file revoked nothing in a container

**Found by** the independent test of 0.7.0's deployment, run by a model.

**How it showed.** The tokens file was mounted by itself. The operator wrote a new one and renamed it, as the manual advises. The revoked token kept working, and `status` was healthy.

**Cause.** A bind mount holds on to the file, not to its name.

**Fix.** `MountSource` notes from where the file's mount came when the node started. Once `/proc/self/mountinfo` gives another source, or a deleted one, the file counts as deleted: no token works, and `status` says why.
A file on a mount of a whole file system cannot have this fault, so the table is then read only once.

**Not chosen.** A count of 0 links is simpler. It misses an editor that renames the old file to a backup, a file with a second link, and a mounted folder that is swapped for another.

**Cost.** Such a rename locks everybody out of that node until its container restarts, since the node cannot see the new file.

**Test.** `TokenFileTest`, of which four cases failed before.
