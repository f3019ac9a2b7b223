# A starved gateway

## The problem

On 45 machines, one gateway with half of its CPU made all results stale for as long as it stayed listed ([961](961-where-the-time-goes-on-45-machines.md)).
The leader judged nodes by how late their timers were. That shows how long a machine's gaps are, and not how much they take. Gaps of 18 ms in every 20 gave 9 to 25 ms, around a threshold of 15.

## What was measured

`benchmarks/faults slow:gateway` on five nodes and 12 cores, with the leader logging each gateway's delays five times a second. The cores were nearly full, and each row is one run.

| Build | `--scale` | City-seconds | The starved node's oldest failed write, s | Notes |
|---|---|---|---|---|
| 9238a0f1 | 0.3 | 4.7 | Not logged | Never marked as slow |
| Unlisting alone | 0.3 | 8.2 | 7.3 | Unlisted after 1.1 s |
| 9238a0f1 | 0.35 | 4.8 | Not logged | All stale for 4.5 s on end |
| Unlisting and settling | 0.35 | 4.6 | 1.3 | The cluster was stale before the fault too |
| The same | 0.25 | 0.34 | None failed | Neither rule came into play |

**So the city-seconds show no gain.** The rows differ more in their spare CPU than in their code. What the logs do show is the two mechanisms below.

**The wrong guess** was that the gateway's clients were the trouble. They had all their writes applied elsewhere within 360 ms, by themselves.
The starved node then asked the ledger about each write that had failed there, and listed it for the other gateways, on cold code and a tenth of a core. Its thread for writes stalled for up to 2 s, and all results waited for 7 s.

## The rules

| Rule | Why | Other options |
|---|---|---|
| A sender *settles* a failed request once each of its writes has had an outcome. The node closes its tickets unasked. | The sender knows already what the sieve must find out row by row. One write that is given up vetoes the word. | Random request numbers would need no header, but take 7 bytes more in each request and reply. |
| A gateway that is 100 ms behind the others for 0.4 s is unlisted. | It measures the harm, so it covers a far gateway as well as a starved one. | Marking it as slow would move its regions, which a false alarm must not cost. |
| It keeps its seat until its second relapse. | On 45 machines the cold host that replaced one acknowledged after 234 ms, against 52. | |
| A node that has done harm is slow if its timers are 4 ms late, and stays so until they are not. | It was found fit again after 9 s at a tenth of its CPU. | A threshold of 4 ms for all would take a busy node for a slow one. |

Harm is to rest as a gateway, or to be avoided as a host by most gateways. The second has only a scripted test.
At first a single pause of a second sufficed, since the timers' mean takes 4 s to forget it. The drill showed that, so the 4 s now start over whenever that mean has halved.

No gateway begins a rest while most hosts are late, or while results are stale after a crash of all nodes. Without that, one was unlisted in a cold warm-up for 5 s, and one in the drill's restart.
That one's queries moved just as results turned fresh, which took 250 ms more, and failed `DrillTest.resultsAreSoonFreshAfterARestartOfAll`. A rough warm-up has still unlisted one for 4 s since.

At the full load on a quiet machine, one run of ad69f6b8 cost 1.9 city-seconds, and was fresh after 4 s. The gateway was unlisted after about 1.5 s, and slow after 6. Its parent was not run there.

## A node that joins

A new node was a gateway at once, while it also compiled the code for its copies and regions. In one traced join it left its sockets unread for 800 ms, and all results were stale. Listed again 7 s later, it was no later than the others.
So under a heavy load it now gets its clients after 12 s. Each row is one run of `benchmarks/faults join`.

| Build | Load | City-seconds | Longest write, ms | Failovers | Notes |
|---|---|---|---|---|---|
| 9238a0f1 | Full | 4.2 | 800 | | |
| ad69f6b8 | Full | 5.8 | | 24 | 1.6 cores were withheld |
| The change's parent | Full | 0.00, stale for 52 ms | 152 | 45 | |
| With the change | Full | 0, never stale | 84 | 14 | |
| Without it | 0.22 | 10.2 | 1,536 | | Stale before the join too |
| With it | 0.22 | 6.9 | 608 | | The same |

Both pairs favour it, but by less than the runs without it differ. So the gain is not proved.

## Roles in an overload

At ten times the load, the ledger grew from 12 nodes to 18 in the second in which regions went to all 45. By the code, the first causes the second: 12 free nodes are too few beside 33 others, whatever their load.
That was read from the rules, and the leader's figures were not logged. All three roles were short of time, so no move could help.

Now a role spreads for lack of time only while most other nodes are under half busy. Memory, disks and links count as before. Judging by CPU time in place of the clock was not built: withheld time is no more to be had, and a node with time to spare does help.
`OneRoleEachTest` shows the rule. It has not run on real machines.

## What stands in the way

- **A node that is heard late holds up everything, with or without clients.** In `drill 5 slow:gateway --cores 8`, the node cannot keep up with its packets. Its words are 700 to 960 ms old, and the 10 s cost 8.8 city-seconds.
  It would have to close its port and say a last word, so that it counts as dead. That was not built, and it costs senders who know no other node.
- **The first two seconds.** With CPU to spare, a fifth of the queries were stale for that long. That is the share of the starved gateway, which the client left no sooner.
- **Watches leave only for a fresh stream,** so an unlisted gateway keeps them while all results are stale.
- **Only the Java client settles,** and only with retries on.
- **An abrupt start on 45 simulated machines** (`--density 10 --warm-up 1`) unlisted eight gateways at once, as silent. They were alive, and three answered again within 40 ms.
  They then flapped, which gives the others their load. The limit of a quarter should cover silent gateways whose beats still arrive. That was not tried.

Not tried either: a drill that grows from 15 machines to 45, smaller boxes for cheaper takeovers, and the two causes that [754](754-a-quicker-failover.md) leaves.
