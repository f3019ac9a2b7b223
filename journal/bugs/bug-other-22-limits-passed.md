# other-22: a space could pass its limits twice or three times over

**Found by** the independent test of spaces, run by a model.

## Behind a broken link

**How it showed.** With the link between two gateways cut, 1,048 writes a second applied of 500, and 200 queries stood of 100.

**Cause.** Gateways told each other their use only directly, and a silent one counted as unused.

**Fix.** After 1.25 s of silence, both ends send by way of the leader, which every gateway that serves can reach. Figures take one way only, so none counts twice. To send everything that way would have given the leader a message for each pair of gateways.

**Left.** For those 1.25 s each end can use the whole rate, and all free places for queries. To rule that out, every write and watch would have to wait for the leader's leave.

## `maxIds`

**How it showed.** Three gateways at once gave a space 30 ids of 10.

**Cause.** A row's ceiling is by shard. A few ids mostly fall into different shards, so they never met.

**Fix.** All gateways together may hold a tenth of the free places. For more, a gateway asks the leader for the space's turn, and keeps it until its rows have been counted. Other spaces' writes pass those that wait.
After 200 ms without a turn the writes go on without places: known ids apply, and new ones are refused for a retry.

On real nodes that still gave 32 of 20, since a turn could come before the ledger's counts. It now brings the last holder's.
Fixed shares would need no turns, but would refuse ten new ids in one request to an empty space of ten.

**Cost.** Near the limit, marks and an object's first report at a gateway wait for a round trip to the leader, and for the gateways before them. Both fixes act from level 6 on.

**Tests.** `SpaceLimitsTest` (two cases) and `WritesToASpaceTest`. They fail without the fixes.
