# A node's refusals never reached the leader

**Found by** the independent tests of freshness and of histories, run by a model, on real processes. Known 3 and 17 are the same kind.

**How it showed.** Results stayed fresh without refused writes when their node was behind a broken, one-way or slow link, or had just started. That lasted as long as the fault.

**Cause.** The design failed open. A debt had to be made, reach the right leader and be found unpaid, and a sealed gateway was taken for dead.

**Fix.** Results are stale unless proved fresh: see the package `tickets`. It acts from level 6 on. At level 5 one debt stands for a node's overdue tickets, and goes the old, unsafe way.

- A word is dated by the node's own lower bound on snapshot time, which it carries forward when it hears nothing. So a deaf node costs 10 s after its last refusal, and not more.
- Every voter keeps the words that it has witnessed, so an election adds no wait for the old leader's silence.
- A witness also asks the copies for a node that reaches none.

The first version left queries stale in 8 of 15 drills with one broken link, against 2 before. The Java client had noticed such a gateway by its pongs falling behind, and now all pongs wait for the writes that are stuck there.
Checking those writes early and refusing them sooner did not mend that. Progress now says `out_of_touch`, and 5 of 5 drills had nothing stale.

**Cost.** Seconds for which a pinging subscriber was stale, in one run each, rounded to a tenth. Five nodes shared five cores of a busy machine. The Java and the Python client each wrote lightly to a space of their own, and each fault lasted 6 s.
The Python client was today's in both runs.

| Fault | 0.6.0, in the fault and at the return | 0.7.0, Java's space | 0.7.0, Python's space | 0.7.0, at the return |
|---|---|---|---|---|
| A follower is killed | 0 | 0 | 0 | 0 |
| A follower is frozen | 0 | 0 | 0.7 | 0.1 |
| A follower is cut off | 0 | 0 | 0 | Under 0.1 |
| The leader is killed | 0 | 0 | 0 | 0 |
| The leader is frozen | 0 | 0 | 0 | Under 0.1 |
| The leader is cut off | 0 | 0 | 0.7 | Under 0.1 |

- In simulated drills under load, a cut-off node's return costs 67 to 104 ms, while it finds its failed writes in the ledger.
- A gateway that is heard but very slow keeps all results stale. [Nothing sound avoids that](bug-late-3-slow-nodes.md).
- A node that falls silent just after telling of a failure keeps that space stale for 10 s.
- Throughput was not measured.

**What is left.** See [slow nodes](bug-late-3-slow-nodes.md), and [what the rule of first tries showed](bug-late-3-what-first-tries-showed.md). Words go through one witness at most.

**limit-21.** The argument holds. Take two runs, one in which an idle node dies, and one in which it is cut off from all and then refuses a write whose sender tells nobody else. All other nodes get the same messages in both, so they answer alike, and the first must be fresh within 2 s.
Likewise, an unstamped write that waited in a balancer gives the node the same bytes at the same time as one sent later. The argument covers neither a node that anybody hears nor a client that reaches another node. `ReadinessTest` and `BalancerTest` keep the cases.

**Tests.** `UnheardFailuresTest`, whose case of a starting node was expected to fail before. Five of the six scripts pass unchanged. The one with a slow link waits for fresh results before each try, and passes with a pause of 5 s in that place.

## The independent try

| What it found | Cause | State |
|---|---|---|
| While one space had a failed write, a lost gateway made all spaces stale for 8 s. | No log was sealed beside another debtor, as if all were stale anyway. | Fixed: `aFailedWriteDoesNotKeepALostGatewaysLogOpen` |
| At level 5, a space that had lately passed its rate stayed fresh for 4.5 s without a write refused behind a broken link. | Only beats told of such a space. | Fixed: it becomes a debt while no beat is echoed. |
| At level 5, a node that reaches only the leader makes all spaces stale for 14 s. | By reading, its debt has no row, and it cannot ask the copies. | [Fixed](bug-late-3-level-5-reaches-only-the-leader.md) |

`SealTest` depended on where a tick fell after the return. It now tries four phases.
