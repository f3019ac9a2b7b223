# Results were fresh without writes that the Java client had dropped

**Found** by comparing the promises with those before [flow control](../391-flow-control-of-writes.md). One had been reworded to allow it. No release has this bug.

**Cause.** In an overload the client refuses old writes itself. No node sees them, so they became no [debts](../325-debts.md). Results turned fresh 0.4 s after the last drop,
though they lacked a tag or a removal that its caller was about to send again. Refused by a node, the same write keeps them stale until it is made good, or for 10 s.

**Fix.** The client keeps a hash and the `seq` of each write that it drops (`DroppedWrites`), and strikes it off when a write that makes it good has its outcome. While any is left, its requests
and heartbeats carry `dropped_ms`. A gateway counts that if it has been slow itself since then. Two cases of `FlowControlTest` failed before.

| Option, not built | Why not |
|---|---|
| Stale for 10 s after any drop | A fleet whose next reports replace the dropped ones is whole again after one interval. |
| Send the dropped writes as debts | They were dropped to spare the links. |

**Cost.** After an overload, results are fresh only once every such vehicle has reported again. They stay stale for 10 s if tags, marks or removals are not sent again, or if more writes are missing than
the client has room for. That room is at most `maxPendingBytes`, which by default holds over a million. Without drops it takes no memory.
In the one real run, results were [fresh after 11.5 s](../472-histories-under-caps.md#dropped-writes), where they had been after 2 or 3.
A client with a narrow uplink now counts for up to 10 s after a slow moment of a gateway, where it counted for about 1 s.

One test had demanded fresh results 2 s after thousands of removals were dropped for good. It now demands stale ones then. Its limit of 2 s moved to a new case, whose reports are replaced.
