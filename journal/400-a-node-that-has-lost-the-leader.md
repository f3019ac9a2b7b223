# A node that has lost the leader sends its callers away

This replaces the cost in [the fix of debts that missed the leader](bugs/bug-debts-miss-the-leader.md). No run here is timed.

## The problem

Debts went round a broken link only when they were 2 s old, so results that lacked a write were called fresh for that long. The delay was there
to keep a failover fresh: the node held a write until its lease ended after 850 ms, and the Python and TypeScript clients wait for the reply.
At 500 ms nothing tells a sender who will leave at 1 s from one who stays. So the only way to have both is to make senders leave sooner.

## The choice

The leader seals such a node's log after about 250 ms, and now also says so through the ledger nodes. A gateway without a log refuses each live write
that has waited for a third of the grace, and asks for no delay. The seal says which batches are void, so these writes are `refused`, and not `unknown`.
Clients need no change, and neither do programs that only retry what is refused.

Debts now take a detour as soon as they are due. A node that gets no answer within 20 ms tries all ways with an empty message, and keeps the first that answers.
Before, it sent each packet through four ledger nodes in turn, which could miss the one that it reached.

| Option | Why not |
|---|---|
| Only drop the 2 s | Every such failover of the Python and TypeScript clients would be stale for half a second. |
| Those clients give up after 250 ms | It helps no other sender, and sends large requests twice when the cluster is merely slow. |
| The node gives up after 200 ms without a cut | All gateways would do so in each election. |

## What it costs

A sender who is refused and then takes over 400 ms to retry makes results stale, as at any other node. `DebtsTest` had a sender who ignored the reply and left after 1.4 s,
with results that stayed fresh. That was the wrong answer itself. Its sender now retries as the clients do.
