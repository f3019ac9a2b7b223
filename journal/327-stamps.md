# Clients stamp their attempts

A request that waited in a balancer looks like one sent just now. So results were called fresh without it, and a late copy of a renewal extended a claim.
Only the sender knows the difference. Only the last option below was built. The others were rejected by reasoning.

| Option | Trouble |
|---|---|
| The sender's wall clock | A phone with a wrong clock is locked out. |
| The last snapshot that it saw | A refusal carries none, and another cluster's snapshots look just as plausible. |
| Refuse whatever took over 500 ms | A slow link gets nothing through, for ever. |
| A clock in every reply, and the sender's own deadline | Chosen. |

The clock is snapshot time from a start that the cluster's id sets, within a range of 35,000 years. A stamp from the future, or over 30 days old, is thus from another
clock, and is ignored. A stamp that is only off costs one refusal, whose reply corrects it. Clients lengthen the deadline at each retry.

A live write that took over 500 ms but meets its deadline applies. Results are then stale for as long again as it took, since the sender's next write is presumably
on the same way. This is a presumption, and nothing can mark the first slow write before it arrives.

The client's clock is behind by the way back, so a round trip of over 500 ms makes all results stale while that client writes.
