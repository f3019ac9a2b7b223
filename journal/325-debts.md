# Refused writes are judged against the ledger

## The problem

A sender stayed on a node that reached only the leader. Every report was refused, and other nodes called their results fresh
for 10 s. With a proxy's header they did so for good. A node cannot see whether a retry applied elsewhere, so 0.5.0 guessed from
the pattern of its refusals, and each new case had added a rule.

## The choice

A live write that a node has not seen applied after 400 ms is a *debt*. The leader asks the shard's copies whether the row would
still change anything. Results are stale while it would. A debt lapses 10 s after its last try.

| | 0.5.0 (1cdd3ac7) | Debts |
|---|---|---|
| Rules that make results stale for a refusal | 8 | 1 |
| Exemptions by route (proxy, unready, trailing, never served) | 4 | 0 |
| Time constants that judge | 10 | 2: the grace and the lapse |
| Time constants that only pace or bridge messages | 1 | 7 |
| Lines in classes of their own | 215 | About 570 |

So the code grew. What it bought is that no rule depends on who the sender is or how often it tries.
Two cases cannot be checked, and count as unpaid: debts that were dropped for room, and [a slow way](327-stamps.md).

## What was tried

| Option | Result |
|---|---|
| Only a few writes stand for each request | Misses a request that is retried but for one write (`DebtsTest`). Kept only beyond 1,024 debts. |
| Debts only once a request has failed | A cut-off gateway holds writes for up to 850 ms behind its sealed log, so its first write was late unmarked. Unanswered requests now count. |
| Hand over 64 KiB in one message | On links that lose large packets this broke the connection that beats share, and delayed everybody's proof of freshness (4 of 8 cases in `ReadinessTest`). Debts now go in single small packets. |
| The copy decides whether it is recent enough to say "unpaid" | A late answer met the same debt sent again, and results stayed stale after payment. The leader now compares snapshots. |
| Always count from the earliest possible arrival | A wrong guess that no simulated test caught. After a pause, a new request seems as old as the pause, so its retry had no time. It was landed as f5bd8e0e, and is the middle column below. |
| A sample of all refusals in each beat | Not built: a stuck sender would be hidden by the others, and a node that stands by sends no beats. |
| The node asks the ledger itself | Not built: in the case that began this, it reaches only the leader. |

## Failover

Five processes on four cores. Five HTTP senders try the faulty node first, and another after 150 ms. Faults last 2 s. The figures are
the stale answers among 130 to 195 one-shot queries at a third node, or about 80 after the kill. Steal was not recorded for these.

| Fault, twice each | 0.5.0 | Counting from arrival | Now |
|---|---|---|---|
| A gateway pauses | 0, 0 | 4, 5 | 0, 0 |
| The leader pauses | 0, 0 | 5, 6 | 0, 0 |
| One link is cut, or a node is isolated | 0 | 0 | 0 |
| A node reaches only the leader | 17, 9 | 16, 13 | 6, 13 |
| The leader is killed, once | 0 | 0 | 0 |

The rest was measured on f5bd8e0e or soon after, in turn with 0.5.0. `benchmarks/faults` at scale 0.005 filled the four cores, so both builds were often stale, and
it shows no difference. These are the longest stale spells in ms. Steal was at most 0.2 s a run, but for 1 s in the starred pair.
The starred run with debts was stale before its fault.

| | 0.5.0 | Debts | Drill of 0.5.0 | Drill with debts |
|---|---|---|---|---|
| Leader killed | 104, 682*, 211, 79 | 250, 5,509*, 317, 933 | 96, then 0 | 59, then 0 |
| Leader paused for 3 s | 135, 606 | 31, 643 | 225, then 694 | 235, then 170 |
| Gateway paused for 3 s | 130, 469 | 0, 355 | 0, then 382 | 6, then 1,159 |
| Link cut | 306 | 0 | 68, then 0 | 89, then 0 |

The drills are simulated, at the full load, during the fault and then after it. The lead moved during the 1,159 ms, for a reason that was not found. Two more such
pauses gave 32 and 175 ms, against 148 and 195 ms with 0.5.0.

## What it costs

- A write that fails and is never sent again makes all results stale until that object's next report, or for 10 s.
- A refused request is walked and a sample of it is packed. In one run of `overload` at 15 times scale 0.03, results were fresh about a second later than
  with 0.5.0, and 85,000 updates a second applied against 152,000. The load generator was itself a second behind in both, so this needs repeating on more cores.
- A node keeps about 14,000 debts, and hands over about 15,000 a second at most. One that refuses more requests than that makes results stale even if all retries apply.
