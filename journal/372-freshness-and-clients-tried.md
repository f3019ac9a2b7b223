# Debts, stamps and the clients on real processes

An independent check, made by a model, of [debts](325-debts.md), [stamps](327-stamps.md), `until` and the three clients. Nodes ran in network namespaces on three or four cores of a busy
machine. Each client sent 500 to 10,000 reports a second, with marks, tags and removals, and recorded every outcome. A stream at another node recorded the stale mark. Afterwards each lone mark
was sent again with its key, whose reply shows whether and when it had applied. Most figures are single runs. Steal was not recorded, but for 0.2 s in one overload run.

## Results must be stale

| A sender stays on | Fault | Stale for | With 0.5.0 |
|---|---|---|---|
| A gateway that reaches only the leader | 9 s | 8.5 to 8.6 s | 0.4 to 0.5 s |
| One that reaches only a follower, after [its fix](bugs/bug-debts-miss-the-leader.md) | 9 s | 6.8 to 7.0 s | 0 to 2.9 s |
| A node that stands by, and finds no gateway | 7 s | 5.2 to 5.8 s | Not run |
| A gateway with a link of 1 Mbit/s | 15 s | 14.2 s | Not run |
| A proxy that delays by 1.5 s | 5 s | 3.4 s | Not run |

One failed write kept results stale through the leader's death, and among six senders whose retries applied. So did failed tags that a plain report followed. But among those six,
tags on one report of 200 were missed in six tries of six, since only two writes then stand for a request. Their sender had given them up.

## Results must stay fresh

| Fault of the leader or a gateway, among five | Longest stale time | With 0.5.0 |
|---|---|---|
| SIGTERM, kill, or 3 s of pause or cut, with old and new clients | 0 in most runs, and at most 0.19 s | 0 |
| A pause of 0.6 s, after [its fix](bugs/bug-short-pause-stales-all.md) | 0 | 0 |
| All links cut for 0.6 s, with Java, after [its fix](bugs/bug-late-duplicate-stales-all.md) | 0.02 s | 0 |
| The same with Python and TypeScript | 1.4 s, or 0.4 s if they still reach the node | 0 |

In the last row the client's write really took a second, which 0.5.0 did not show. Nothing was made stale by invalid writes, loads, refusals for memory, late stamps without the write role,
a client that was suspended for 2 s, or replies that came to take 0.7 s. A client whose uplink was too narrow for its live writes kept all results stale while that lasted.

A burst of 30 times the load, without retries, was stale for 19.7 s against 19.1 s with 0.5.0. It applied 108,000 reports a second against 132,000. The machine was too busy for that difference to count.
In both builds the reports of the next 9 to 11 s failed as well, and results were fresh during the last 3 to 4 s of those. They probably expired in the client's own queue, which was not confirmed.

## Outcomes and clients

Two runs paused, cut and killed leaders, majorities and all nodes. Clients wrote directly, and through an nginx and an HAProxy that repeat requests and add no header. No mark that was `refused` had applied,
of over 2,000. None applied after its `until`, of almost 400, though 85 applied before it. Every mix of reports, tags, a removal and marks that succeeded took effect in order. Every client wrote again after each fault.

With a stranger behind the same name, all clients, `get` and `backup` refused to start, or kept to the id that they were given. That held for DNS answers that rotate, are shuffled or are subsets, and beside
a frozen address. Without an id, clients wrote to a stranger that answered alone, until their own node spoke. That is the known assumption. The clients of 0.5.0 and its curl, Python, TypeScript and Java examples worked.
