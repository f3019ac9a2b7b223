# Results stayed fresh while no leader could audit a failed write

**Found** on three real nodes, by the probe of [573](../573-histories-after-quicker-failover.md) with a writer that never retries. Case B still occurred after [the client's fix](bug-client-ignored-its-spare-stream.md), which had therefore mended only a part of it.

**Cause.** A gateway stalls with a write. Its log is sealed, and cuts pass the write. As it wakes, the *leader* stalls. The gateway now knows that the write is overdue, and the third node can hear it. But only a leader's audit made results stale, and an election took up to 530 ms.
Meanwhile everybody trusted the last cut, until the write was up to 776 ms old.

**Fix.** A node that has overdue debts, no answer from a leader and no cuts tells the gateways. Each that gets no cuts either calls all snapshots so far stale. It adds no timer or threshold. `UnauditedDebtsTest` fails without it.

| Build | Spells of case B in 150 s of such stalls |
|---|---|
| Before both fixes | 8 |
| With the client's fix | 5 |
| With both | 0 |

The runs were on one shared core. They also had 1, 1 and 3 spells in which the write's gateway was itself still stalled after 500 ms, which is the standing assumption.

Two other ways were not built. Ending freshness whenever cuts pause soon after a seal would make single faults cost more at peak. Letting every gateway believe the word would make all results stale whenever a cut-off node refuses writes that have applied elsewhere.

**Cost.** Such a node sends each gateway an empty message every 10 ms. If its writes had applied elsewhere after all, results are stale needlessly until the next cut.
