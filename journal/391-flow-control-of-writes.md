# Flow control of writes

## The problem

With links at 45% of the need for 10 s (`--scale 0.1`, 2ffcc329), no report applied, and results were still stale when the run ended 13 s later. Gateways sent batches again
after 120 ms, copies pulled them after 8, and clients sent everything only to have it refused.

## The choice

One rule sizes every hop (`api.flow.Window`). A sender may have unanswered what its receiver answers in a certain time, the credit. That is 250 ms for a client or an HTTP body, 150 for a gateway's live
batches and 75 for its loads, each plus two round trips to the cutter. One rule sheds (`Overload`): a backlog that has stood for 2 s is cut short where it waits.

| Option | Result |
|---|---|
| Credit as a running total of bytes, as in [361](361-requests-batches-and-handles.md) | Not built. The receiver cannot see what queues in the network before it, so it must guess the total. The sender sees the whole loop. The links' own receipts already bound bytes, so a ledger node says only "full". |
| A fixed window | Not built. What suits 2 Gbit/s is many seconds at 20 Mbit/s. |
| Let the client keep writes for its whole `timeout` | Not built. At 80% use a backlog of 5 s takes 20 s to drain. |
| End an overload when the queue is empty | In 44a20f3b. At 80% of the links the queue ran empty after each cut and grew again, so acks swung up to 1.1 s. A lull must now last 0.5 s. |
| Count only the time in the queue for credit | In 44a20f3b. In a burst most writes wait behind earlier ones to their objects, and were kept for 5 s. See "Overload". |

A batch goes to a node again only if that node, asked by a probe on the same connection, says that it lacks it. That covers broken connections, moved shards, restarts and full nodes alike.
Requests are cut into pieces of 64 KiB, and a batch is made only while two copies of each shard have taken the last. So what waits can still be refused.

The client tells how long it has held writes back. The gateway counts that only if it was itself slow meanwhile, so a client with a narrow uplink makes nobody stale. Pongs wait for such writes too.
A write that the client gives up is owed by nobody: results are stale while it keeps doing so, and for 0.4 s more.

A node that had said "full" was at first asked again only when commits stood still. With two other copies at work that was never, so it got all its batches from peers for good.
No run showed it. A test written afterwards did (`ResendTest`).

## Following the bottleneck

Five nodes, with links capped by `tc tbf` at 45% of what that build needed, for 10 s, and then at 125%. Each row is one run, and later rows also have newer feeds and results. No checked answer was wrong.

| Change | Scale, cores | Applied | Debts, MB | Fresh after | Steal, s | What it showed |
|---|---|---|---|---|---|---|
| None | 0.1, 8 | 0% | | Over 13 s | 13 | |
| Windows, probes, hedges, one rule for sealing | 0.1, 8 | 9% | 152 | Over 8 s | 2 | Debts took twice the bytes of the batches. One payment had the sieve ask about its whole window again. |
| A payment earns two questions; no seal while results are stale anyway | 0.1, 8 | 8% | 130 | Over 8 s | 1 | Each change of the way to the leader sent all debts again. |
| Only a few debts go again | 0.1, 8 | 13% | 88 | 6 s | 5 | Gateways that heard the cuts late named every write that they held. |
| Unnamed debts while stale anyway; rows in columns | 0.1, 8 | 4% | 43 | Over 8 s | 12 | The leader's link dropped packets, leases ran out, and instant refusals let 700,000 writes cross in vain. |
| A refusal keeps its room until the retry is due; the audit rests while stale anyway | 0.25, 16 | 22% | 10 | About 3 s | 2 | No seal and no election. Results take 154 of the 322 MB between nodes, and batches 47. |
| 32184b13, whose feeds are far smaller, so the cap is only 38 Mbit/s | 0.15, 8 | 25% | 16 | About 7 s | 3 | Packets are dropped again, and one log is sealed. Results take 79 of 146 MB. Debts take 33 MB more while it recovers. |

In the run at 0.25, links at 80% carried about 77% of the reports once shedding had begun, and results were fresh 3 to 4 s after. A node's pause of 3 s cost 0.03 city-seconds, and 0.3 after it woke.
The target at 45% is 36%, so it is missed. Results shrink far less than the reports do, and are the next bottleneck.

## Overload

`--scale 0.1 --scenario overload --burst 15` on eight cores, which the bench shares and fills. The usual rate is 200,000 a second. Single runs.

| Build | Applied in the burst, a second | Reports of its last nine seconds that applied | All apply again after | Steal, s |
|---|---|---|---|---|
| 2ffcc329 | 82,000 | 25,000 | 5 s | 7 |
| 44a20f3b, with the longer lull | 290,000 | 1,009,000 | 3 s, but six seals then refused a few more | 4 |
| Writes behind their objects are shed too | 308,000 | 2,352,000 | 2 s | 0 |
| 32184b13, with another seed | 525,000 | 3,827,000 | 1 s | 3 |

Results were fresh 2.8 and 1.7 s after the last two bursts. In the first run that took 8 s, and in the second over 9. The waits were not met within 3 s, since one-shot queries still had a p99 of over 50 ms.
So the suspicion of [372](372-freshness-and-clients-tried.md), that writes expire in the client's own queue, was right for this build at least.
`pulse` at that scale refused nothing and met the waits throughout. The full load was not run.

## What it costs

The code grew by about 770 lines, and the files that changed have 51 named times where they had 44. Gone are the timed resend, `Congestion`, `RowLimit`, `LoadWindow` and the allowances.
A large request can apply in part, and at several snapshots. A sender that ignores its credit is refused as before, and then pays for [390](390-every-refused-write-is-checked.md).
