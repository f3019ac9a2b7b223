# The limits of a space

## Ids

No table can count a whole space, and all copies of a shard must refuse the same rows. The options were reasoned
through, and only the last was built.

| | Why not |
|---|---|
| An equal part of `maxIds` for each shard | A small fleet is refused long before its limit |
| The leader lends places to gateways ([362](362-tables-fences-and-events.md)) | It is exact, but loans must outlive a lost gateway and a lost leader |
| Grants to shards in the catalog | A round through the ledger before a burst of new ids |
| Each row says how many ids its space may have in that shard | Chosen. The log alone decides, and nothing is lent. |

A gateway knows each shard's count, and holds a place for each row that may be new. The ceiling in column 16 is absolute,
so gateways that fill a space at once share what is left of it. One gateway is exact. Three that each send a whole
`maxIds` in the same instant pass it by at most half in `SpaceLimitsTest`. That is a test's bound, and not a proof.

At first the places were held in the order of shards, so a request's last places went to arbitrary writes. Now they go to its first.

## Writes and standing queries

These decide nothing in the log, so gateways just tell each other what they use: within 50 ms of a change, and else
each second. The cuts drive that, so it has no timer. The use of a gateway that has been silent for 1.5 s no longer counts.

## Staleness

A refused write is a debt, and a debt makes all results stale. So a flooding space would have made every other stale.
Now a write that a limit refuses, or would have refused, is no debt. A space over its rate is marked stale by itself
for 2 s, since its objects really do lag. A space that is only out of ids is not, since its known ones move.

Debts for each space were not built: their sums and proofs are by shard and sender, and all would need one more
dimension. So a write that fails for a fault or for overload still makes every space stale.
