# Every refused write is checked

## The problem

[372](372-freshness-and-clients-tried.md) found results fresh that lacked refused tags, in six tries of six. Beyond 1,024 [debts](325-debts.md), two writes stood for each request,
and their objects' next reports paid them. Reading showed two more holes of that kind. A request that waited behind a sealed log was also judged by two writes, and debts that were
dropped for room counted as unpaid for half a second, not for ten.

## The choice

The leader can check about 15,000 debts a second for one node, since they travel beside the beats. A gateway takes 400,000 writes a second. So a node now asks the copies itself about what
is too much for the leader (`Sieve`). It asks one copy of each shard, and turns to another when that does not say "paid". What stays unpaid goes on to the leader as before.

Nothing is taken for paid unchecked. Results are stale while the sieve is behind, and for the whole 10 s of a debt that found no room. A node keeps 64 MiB, or about a million writes.

| Option | Result |
|---|---|
| Sample only plain reports, and follow all tags, marks and removals | Not built. A vehicle's last report is missed just the same, and some fleets send tags with every report. |
| Count all beyond 1,024 as unpaid for 10 s | Not built. By calculation a failover can refuse 100,000 writes whose retries apply, and would make everything stale. |
| Any copy's answer shows that the node is in touch | Failed `DebtsTest`. An isolated node's own copy kept answering, so the node made results stale as it returned. |

## What it costs

A refused request is now checked and packed whole, until the sieve is full. A flood of more than a million refusals that stay unpaid leaves results stale for 10 s.
Flow control is the answer to both, since it keeps such writes with their senders.
