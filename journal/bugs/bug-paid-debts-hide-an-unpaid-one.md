# Paid debts hid an unpaid one

**Found** by a probe that compares each fresh result with the times at which writes were called ([573](../573-histories-after-quicker-failover.md)). Three seconds after two nodes of three had been paused, one result was called fresh although it lacked tags that had been refused in the pause.

**Cause.** A node hands its debts to the leader oldest first, a few hundred at a time. A late debt of a node that already makes results stale counts as unpaid until a copy says otherwise.
But the audit took note of that only at its rounds, every 20 ms. Since 9a9d4089 it asks the copies at once, so a copy on the leader's own node can find a debt paid before any round sees it.
After 100 ms of such debts the node was forgotten, and results were fresh until an unpaid debt had its turn. In the new case of `DebtsTest` that lasted 340 ms.
The real run kept no trace of the audit, so this cause is inferred for it.

**Fix.** Such a debt counts against its node when it arrives.

**Cost.** Results stay stale until a node's whole backlog has been checked, as was always meant.

That fix made two cases of `ReadinessTest` fail. Over a slow link a node repeats debts that have been found paid, and each repeat kept results stale. The audit now remembers what it has settled.
That left the gap open where a receipt takes long to reach a node with a backlog. `DebtsTest` shows it with a way of 600 ms.
Now a debtor says with each message whether more debts are due, and when the last of them lapses. It stays a debtor until those have been checked.
If it dies with such a backlog, results stay stale until that has lapsed, for at most 10 s.
