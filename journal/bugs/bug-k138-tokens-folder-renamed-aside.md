# A tokens folder that was renamed aside came back

**Found by** reading the fix of [hole-53](bug-hole-53-tokens-mounted-alone.md), by a model, and then shown on real processes.

**How it showed.** The operator renamed the mounted folder, and made a new one without a leaked token. The running node granted nothing, but its next process in the same container took that token again.

**Cause.** A mount follows its folder, and the table of mounts has only the present name. A new process had nothing to compare it with.

**Fix.** A node notes the name under which the folder is mounted, beside its note of the cluster's id. It does not start if the same container shows the same folder under another name (`MountNotes`).
A container is known by the boot id and the start of its first process, so a new one may mount the folder under any name.

**Rejected.** The numbers of mounts and of their namespaces are used again by the next container, and a supervisor that gives each process a namespace changes them while the mount stays stale. The folder's change time also moves with `chmod`.

**Cost.** Two small notes, and only where the tokens lie in a mounted folder. Outside a container, whoever renames that folder and mounts it again on purpose must delete the note that the message names.
A node that cannot write notes warns of it, and is not protected. Nor can a node know of a rename before its first start.

**Tests.** `TokenFileTest.norWithAFolderThatWasSetAsideSinceItsLastStart`, which was expected to fail, and `butANewContainerMayMountItUnderItsNewName`.
