# The feed's small pieces

## The guess

On 200 machines the large nodes took five cores more than with 0.5.0, and packing a piece for each of 500 regions was the suspect ([522](522-what-a-small-host-pays.md)).

**That guess was wrong.** In `FeedBenchmark` a ledger node's whole feed takes about 200 ns for each update, or 0.4 cores in the cluster. The part that is encoded for each piece is a twelfth of that.
That run had 12 gateways where 0.5.0 had 8, each of about a core with its compiler, and 0.7 cores of relaying had moved from small nodes to large ones. The ledger's own 1.3 cores more are still unexplained.
In a later profile on 200 machines, applying took a third of its threads, routing a fifth, and encoding and sending the feeds a ninth.

## What was there

A large round is applied on up to four threads, and each made its own piece for each region, of about 16 rows. It was the hosts that paid for those.

| Option | Result |
|---|---|
| The first thread takes over the others' rows, unless those fill their pieces | Kept |
| Leaves and rows with ids are encoded once for all pieces, as moves are | Not built. It would save 0.03 cores, and needs a second legend in each message. |

Two runs each, in turn, with 11 shards on four threads. The figures are ns for each update, with the optimizing compiler.

| Hosts; round | Ledger, before | After | Hosts, before | After |
|---|---|---|---|---|
| 62; 16 ms | 206, 211 | 213, 205 | 404, 375 | 258, 255 |
| 333; 47 ms | 268, 259 | 265, 271 | 537, 521 | 381, 415 |

The copy costs the ledger what the pieces did. The feed's bytes fall by 7 to 10%.
