# A gateway's short pause made all results stale

**How it was found.** The gateway of a TypeScript client was paused for 0.6 s. When it woke, all results were stale for 0.3 s, in two tries of two. With 0.5.0 they stayed fresh.

**Cause.** The Python and TypeScript clients wait a second for a reply. So they learn only at the node's waking that they must try again, and by then their
[debts](../325-debts.md) were overdue. The earlier allowance for waking nodes covered only writes without a stamp that had not been let in.

**Fix.** A node that has had no turn for 200 ms gives all its debts the usual grace from its waking. Debts that are 2 s old get none, so a node that keeps pausing hides no sender.
`DebtsTest` has both.

**Cost.** A sender who is stuck after such a pause is noticed up to 400 ms later.

**A failed attempt.** Taking any gap in the cuts as the sign would also cover a link that is cut for a moment. But a link that turns slow begins with the same gap, and
its stuck sender was then marked too late for `ReadinessTest`. So a short cut can still end in a short stale spell, during which a write really is missing.
