# When the waits return, and faults of one link

## Freshness of one query

The bench looked at a probe only when its stream's progress had reached the write's snapshot. That is right only while a stream's queries move
in step. A result that runs ahead of the progress would have been counted late. Now every probe asks the library about its own query, after each of that query's
results and after each progress on its thread. On `rush`, the old and the new bench took 3.3 and 3.4 cores in one run each.

## When the waits are back

A fault's cost is how long it lasts, and a p99 for each second cannot tell 200 ms from 900.

| Option | |
|---|---|
| A histogram for every tenth of a second | Ten times the memory and the size of a record, for percentiles of 1,000 samples. |
| The end of the last tenth that missed a wait | One pause of a collector, 20 s later, would count as the fault's. |
| Two counters for each tenth and limit: due, and in time | Chosen. "p99 within 100 ms" is "at most 1% late", so any stretch can be judged from sums. |

The waits are back at the first tenth from which the rest of the run would pass as a run. The first second of that rest must pass by itself too, or a long
calm end would hide the tail of the fault. The same counters give `meetsWaits`, so the two cannot disagree. On a busy machine the waits for acks and
one-shots may never be met, so the time until results are fresh is given beside it.

## Breaking one link

| Option | |
|---|---|
| One namespace, and a loopback address for each node | Nodes do not bind the connections that they open, so a packet would not say which node sent it. |
| A proxy on each link | It ends TCP, so it cannot lose a packet or drop only large ones. |
| A namespace for each node, on one bridge | Chosen. A rule in the receiver's namespace drops packets, and the sender learns nothing. It needs no root. |

The script starts a cluster with `starling up` once, and copies its command lines. So it needs no flags of its own, and serves any release.

A slow node is stopped and continued every 20 ms. A CPU quota would be smoother, but needs a control group that the user may write to.

`benchmarks/faults freeze:leader -- --scale 1` on 0.3.0, once, on 23 cores of a shared machine: the longest spell was 1,819 ms, 1.55 city-seconds, and the longest write 960 ms.
The waits were back after 2.3 s, and the status was clean after 12.1 s.

At first a superseded report counted as never applied. But the library sends an object's waiting reports in one batch, so after a lost reply
the retry finds all but the last superseded. That made the longest write "never" in a run that lost nothing.
