# A sender on a node without a link to the leader left results fresh

**How it was found.** A Java client stayed on one of five nodes, which was cut from all but one other. That other had led, but the lead had moved.
Every write failed for 15 s, and a third node's results were stale for only 0.35 s of that. They were called fresh while 10 s behind.

**Cause.** [Debts](../325-debts.md) went only straight to the leader. One bad link was thus treated like a node that nobody hears, though the cluster can tell them apart.

**Fix.** The leader answers each message of debts. A node that gets no answer also sends its debts through a few ledger nodes in turn, and the receipts come back
the same way. `DebtsTest` has it, also for a node that still hears the others.

**Cost.** Only writes that are 2 s old take the detour. The Python and TypeScript clients need 0.8 to 1.0 s to leave a node that has lost its leader, and that
failover was fresh in 0.5.0. So a sender who stays is missed for those 2 s.
