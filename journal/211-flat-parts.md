# Flat parts, and what a result still costs a gateway

## The problem

A query was five to ten objects that pointed at each other: a reader, a plan, its list of readers, its array of parts, each part, a
backlog, a gap. A move or a placing replaced several, and even a result stored a state, which is a reference. Under G1 each such store
into an old object is refined later by another thread. That [fed the stalls](210-what-fed-the-stall.md), and `rush` spent 1.4 to 1.7
cores here against a floor of 0.05.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Parts | Rows of 64 bytes in one array, in lists by slot | |
| Plans | One object for the life of a query's name, in which only numbers change | Rows too. That saves one miss in an array of 240 kB, and 25 fields would each need two accessors. Not built. |
| Equal queries | Each has its own plan. The index shares their work. | Sharing plans, which saved only the bytes from the host, cost two hash lookups for each move, and held the hang that 0b3d05c fixed. |
| Installs | 44 packed bytes and the query, in a buffer that the session keeps until they are confirmed | A message for each |
| Waiting entries | One log for all plans (c2ebd62) | A pool of buffers, one lent to each plan (51681a7). Its three misses for an entry were 15% of the gateway in `shortage`, and the log's are 3 to 5%. |
| When merged plans publish | When their stream is about to be served (efa2d35) | After every frame. Walking the parts again and again was a fifth of the gateway in `fleets`. |
| Whom a stream waits for | Its own hosts, for 3 ms at most | Nobody. Each frame costs a wake-up here and one in the client, and five hosts would make five. |

## Measured

Shares of CPU profiles times the servers' cores, on five nodes. They are single runs on a machine with other work, and the rest of the
system changed between them. They include the gateway's own sends and wake-ups.

| Load | Before | After |
|---|---|---|
| `rush`, full | 1.4 to 1.7 cores | 0.69 at 4ba0419, and 0.73 at 175d62c |
| Collector, in the same runs | 1.0 | 0.1 to 0.3 |
| `fleets` 4105 at 0.7 | 1.23 at 4ba0419 | 0.80 at c2ebd62 |

So the aim of 0.3 is missed. `rush` has 1.8 million results a second, and this is where the 0.73 goes:

| Work | Share | For each |
|---|---|---|
| Fetching an entry's row | 13% | 52 ns an entry |
| Checking it, and copying it into the frame | 13% | 51 ns an entry |
| First results, and the 3% of queries on borders | 22% | |
| Watches: the name, the receipt, the placing | 18% | 3.3 µs an operation |
| One-shot queries, with the wake-up for their replies | 11% | 16 µs each |
| Handing frames to gRPC | 8% | |
| Orders, reviews and the rest | 15% | |

The floor has only the second row. To come near it, hosts would have to send each stream a run of results that is passed on whole, and
[each client would have to check them](34-shortcuts.md).

## Small trials

| Trial | Result |
|---|---|
| Looking up the next watches' names in a loop of their own (efa2d35) | No gain: 6.4% of the profile against 6.1%. A map's branches leave nothing to overlap. Taken out. |
| Fetching rows in a loop without a store whose place depends on them | 26 ns a row against 36, in a microbenchmark with a table that fits no cache. Kept. |
| Copying each progress's set of exceptions, and not storing it | 9,000 quiet streams had cost 0.6 cores of refinement. The change was not measured alone. |

## Not built

**A change in place of a reset for a query that moves.** All its members' distances change, so all are sent again either way. Only their
ids would be saved: 4 MB/s of about 130 in `rush`, and old clients expect the reset. The index keeps its candidates regardless.

**Sending a one-shot query before the cut.** Its answer must wait for that cut anyway, which is its read barrier, so it would gain the
host's turn of a few milliseconds. It would cost two messages and two wake-ups, about 0.7 cores for 5,000 a second. That is calculated.
Its p99 in `rush` is 26 ms.
