# A ledger without primaries

## Problem
In 0.3.0 every write went through its shard's primary, and a result was fresh only once every gateway had heard the outcome of its oldest write.
So one broken link between a gateway and a primary made the whole city stale for as long as it lasted: 19.8 city-seconds in 20 s on 200 machines. The leader heard both ends, so it removed neither.
A lost primary cost 400 ms to notice, and then a new epoch, a fence from every gateway, and `unknown` for the batches under way. Results are stale at 430 ms.

## Options
| Option | What it needs | Its best case, by calculation |
|---|---|---|
| Keep primaries, promote after 150 ms | A verdict on links as well as on nodes, a way for a gateway to write around a broken link, resending that is safe across epochs, and a cheap false alarm although each new primary makes every host subscribe again | 150 ms to notice, a cut for the epoch, a fence and a resend: about 250 ms, and about 400 if the node also led. Networks pause for 200 to 300 ms, so false alarms would be common. |
| Each gateway writes its own log to all three copies | A way for a copy to fill a gap from a peer, and for the cutter to end a silent gateway's log | A lost copy or link costs writes nothing, and needs no verdict at all. |

The first was not built. Each of its four parts is another rule on top of epochs and fences, and a node that is leader and primary at once leaves it no margin. So there is no run of both on the same traffic: the comparison is with 0.3.0 as it was.

## Choice
The second, with these decisions of its own.

- **One batch covers all shards,** so a cut is one number for each gateway, and a request has one fate. With a length for each gateway and shard, a cut would have had 512 numbers.
- **A copy vouches for single batches, not for a prefix.** It need not be up to date to count. So a shard that has lost two copies commits again as soon as a new node is listed, before that has its image. In return a node keeps each batch until two copies have stored its step, whether or not its own has.
- **Repair is by batch, not by step.** With one gateway's batch on A and B and another's on B and C, the loss of B leaves no node with the whole step.
- **All three copies answer the gateway.** That is 30 small messages a cut on five nodes, and there is no failover of acks.
- **Every copy takes every cut,** also an empty one. Marks expire at cuts, and a copy that skipped one could tell a host that nothing changed there.
- **Sealing in place of a deadline on each batch.** With deadlines in snapshot time, an election of 150 ms would void every batch under way, though no gateway was at fault. A seal is one decision in the log, and it counts only the cuts that the gateway was really sent.
- **Twins are fed from the same copy.** The design proposed different ones. But then a lost ledger node would stall one twin of every region, and gateways would move half of all queries. To resume a feed elsewhere costs a host one message.

Epochs, fences, truncation, shipping, the gateway's stream for each shard and the choice of primaries are gone.

## What failed
- The first door refused as soon as any write had been under way for 450 ms. That turned every stall of half a second into refusals, which the old tests of the door showed at once. The old limit came back, with one general rule in place of its two modes: a backlog whose waits are falling is no overload.
- A gateway that came back from a partition said that it had been refusing, and made the city stale for 300 ms at a zone's return. Its count now starts again when it regains its lease.
- A host's patience with its sources doubled at every turn. With one link broken for good, the retries alone would have raised it to a second. Retries no longer count.
