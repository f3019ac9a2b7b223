# The Java client ignored what its spare stream said of a failed write

**Found** by reading, in an independent review of [the verdict](bug-pongs-pass-a-sealed-gateway.md) on case B of [573](../573-histories-after-quicker-failover.md).

**Cause.** A pong may pass a write that waits in a gateway which nobody hears. That much cannot be helped, since the gateway may be dead. The verdict went on that nothing reaches the subscriber afterwards, if its own gateway then stalls.
That holds for a subscriber with one connection. But the subscriber in 573 was the Java client, which keeps at least two streams. Once the write's gateway had woken and handed its debt over, the other gateways called all results stale. The client applied that only to the queries on their streams, and trusted the old pong for the rest.
So a system could tell this case apart, and it was a bug. It was not [the only one](bug-no-leader-to-audit-a-debt.md).

**Fix.** Progress now has `stale_before`: the newest snapshot at which a failed write was overdue. The client calls earlier snapshots stale on all its streams, which is the rule that each gateway already had. `StandingQueryTest` and `PongsTest` each have a case that fails without it.

The flag `everywhere` was the other choice, and was not built. It also rests on a gateway's own measure of time, so one that wakes from a pause could have made a whole client stale.

**Cost.** Nine bytes in each gRPC progress, once any write has been overdue. No result is stale that its own gateway would call fresh after the same cuts.
