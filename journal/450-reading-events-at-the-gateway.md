# Reading events at the gateway

Each shard keeps its own events. A reader needs one order of all 64, the same at every gateway, and may be a day behind.

## Choices

Only the chosen designs were built. The others were weighed, not measured.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who sets the pace | Each reader asks one copy of each shard | Copies that push | One path serves the present and a backlog. A copy keeps nothing for a reader, so failover is just another ask. |
| Readers of one channel | Share nothing | A shared tail | It is simpler, but costs asks for each reader. Hence the limit of 256 streams, which poll less often as they grow many. |
| Where to merge | On the worker that sends | On the actor | The actor shares its thread with the rounds, so it only finds where the settled events end. |
| A snapshot larger than the queues | Sent shard by shard | Whole snapshots, as in [362](362-tables-fences-and-events.md) | Memory stays bounded when a new fence takes in a whole fleet. |
| Changes of fences | Small batches of their own, two at a time | Riding with writes | Every ledger node builds their geometry within one step. |

The cursor has 30 bytes. It has no count of recoveries yet, since nothing recovers. That will need a second layout.

Overlapping calls of the Python and TypeScript clients have no order, and an overtaken report passes no fence. I tried making them wait for each other, object by object. That is not in yet: the clients' tests overlap writes to one id to get many connections, and they hung.

## Figures

Single runs, with three nodes and the callers on 8 cores. The host withheld 3 s of CPU in the timed run.

| What | Time |
|---|---|
| `fences load` of 100,000 features, on a cold cluster | 8.4 s |
| Listing them over HTTP; with the command | 0.7 s; 3.3 s |
| A backlog of 2.9M events over HTTP; with the Java client | 2.0 and 2.2 s; 1.1 and 2.2 s |
| 1M of them with the Python client | 3.4 s |
| From a write to its event on a quiet cluster, 150 times | Median 10 ms, worst 104 ms |
| `members` of a small fence; of 100,000 objects | 0.07 s; 0.3 s, or 0.7 s just after the put |

45,383 real bus fixes went five at a time past 200 random fences. The events were just those that a plain script found, with a reader that was away for a minute and changed gateways, and a node that was killed.
With each of four nodes paused for 3 s in turn, the Java and Python readers got all 400 events in order, and Java's longest gap was 1.2 s.

Fences have not been measured beside the bench's load.
