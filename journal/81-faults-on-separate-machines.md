# Faults on separate machines

A local campaign cannot cut a network or lose unsynced writes. Nor did any record hold a gateway's `Ask` stream, a result
that comes in parts, or what a listener of the Java client is told. `verify` now records those, and was run on virtual
machines with a tunnelled network. Everything here is one run at e76eb3f, unless it says otherwise.

## Five nodes on 8 cores each

Each figure is the longest spell that `verify` saw through the Java client, in seconds, the node's return included. A cut
lasted 6 to 8 s, and a pause 3 to 5 s.

| Fault | Full load, `stadium`: stale | No acks | Three copies | Scale 0.1: stale | No acks | Three copies |
|---|---|---|---|---|---|---|
| The leader is cut off | 5.5 | 0.5 | 18 | | | |
| Another node is cut off | 1.6 | 0.3 | 18 | 0.4 | 0.2 | 7 |
| What one node sends is lost | 1.2 | 0.2 | 18 | | | |
| Two are cut off, one of them the leader | 10.1 | 7.6 | 19 | | | |
| A pause (the leader's at 0.1) | 1.4 | 0.3 | 15 | 0.4 | 0.4 | 4 |
| The leader gets SIGTERM | | | | 0.025 | 0.2 | 6 |
| The leader is killed | | | | 0.4 | 0.5 | 8 |
| A disk is lost (the leader's at 0.1) | 2.0 | 0.2 | 18 | 0.4 | 0.4 | 4 |
| One loses power | 1.3 | 0.3 | 39 | 0.3 | 0.1 | 7 |
| All lose power for 2 s | 16.6 | 10.7 | 32 | 6.5 | 6.6 | 1 |

No promise was broken in 439,872 standing results, 81,166 one-shot answers and 8,860 races. All 4,408 exchanges with
cut-off gateways were refusals or stale marks. The bench counted its whole fleet after both runs, and its oracle objected
only to `verify`'s own objects.

- At the full load the spells come in clusters. After the leader was cut off, results were mostly stale for 13 s. After the
  power cut of all, the bench had a query stale for 25 s and no acks for 13.7 s, and all its writes applied again after 33 s.
- The three nodes that kept the majority refused for the whole cut. The other two alone had the newest writes of 17 shards.
- The start of `verify` itself left results stale for 4 s at the full load. The cause was not profiled.

## Every fault on every role

All 47 steps of `verify/campaign` on five nodes, seven on three, and `resize` broke no promise in 278,138 standing results
and 129,614 one-shot answers. Each cluster shared one 8-core machine with its bench at scale 0.1 and was short of CPU, with
stale spells of up to 82 s. So these runs test the promises, and say nothing of the times.

## 1,000 nodes lose 100

Five machines were the voters, ledger and gateways, and ten held 995 region nodes, at scale 0.02 with `--feed-every 200`.
One of the ten lost power. Writes went on, but results stayed stale for the 176 s until `verify` stopped. It found no wrong
answer, but could not read its objects back, so the run was inconclusive.

Every gateway's query thread was fully busy, with `verify`'s one-shot queries, which span many regions. Each host that
had lost its session made the gateway start those queries again at all their hosts. That took about 200 ms a time, so more
sessions lapsed. Each frame from a host also made it look through all the parts of each such query.

Since fff17e3 a gateway starts waiting one-shot queries once a cut, and looks at a query's parts only when all have been
heard from. In a like run with that change, the longest stale spell was 3.9 s after the machine's loss, and 2.8 s after the
leader's, with no acks for 1.8 s. No promise was broken. Over the whole run a quarter of the bench's query time was stale,
much of it without any fault. Five nodes with the change also kept every promise at the full load, while the leader was cut
off (5.0 s stale) and paused (2.7 s), and one node lost power (1.3 s).
