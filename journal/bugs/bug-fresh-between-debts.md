# Results turned fresh while an unpaid debt waited behind paid ones

**How it was found.** In one run of [the check of debts](../372-freshness-and-clients-tried.md), a Java client stayed for 9 s on a node that reached only the leader. A result was called fresh
while it lacked a write that had been called 4.2 s before. Only a summary of that run was kept, and four repeats did not show it. So this cause fits, but is not proven to be that run's.

**Cause.** A node hands about 500 debts to the leader at a time, oldest first. Results turned fresh 100 ms after the last one that had been found unpaid. When many retries apply at once,
as after a fault, the next debts are all paid, and an unpaid one may be far behind them. In the simulation, with 6,000 ahead of it, results were fresh for 200 ms while 2.2 s behind.

**Fix.** A debt says whether it is handed over late. While its node makes results stale, such a debt counts as unpaid until a copy says otherwise. `DebtsTest` has the case.

**Cost.** Results stay stale until the node's debts have been checked. By itself that took 1.4 s after a flood, where an existing test allows 1 s. So a node now sends its debts twice as fast
while receipts come back, and that test passes unchanged. A node with no unpaid debt still makes nothing stale, so there the first unpaid one is noticed only when its turn comes.
