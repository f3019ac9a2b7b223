# Telling a dead node from a slow one, on the way of a write

## The problem

A dead node must be left within some 200 ms, and a connection reports its loss after 1.5 s. Until then a dead node looks like one behind a full link, where every second copy does harm.
Three places decide: a copy that lacks a batch, a client whose request is late, and the cutter.

## Hedges

`cluster/simulate drill 5 lose:gateway lose:leader cut:gateway:ledger slow:gateway --seconds 3 --stands-for 500 --seed 3`, in simulated ms. Each cell has the p99 of freshness and the longest write.

| Design | Gateway lost | Leader lost | Link cut | Gateway at a tenth of its CPU |
|---|---|---|---|---|
| Before (44a20f3b~1) | 288, 197 | 465, 483 | 130, 70 | 252, 161 |
| No hedge: wait for the connection, or a second | 331, 638 | 535, 687 | 441, 75 | 291, 601 |
| Always hedge, with the new flow control | 291, 343 | 387, 402 | 115, 98 | 203, 157 |
| **Hedge on silence, within a budget** | 287, 340 | 376, 407 | 113, 99 | 185, 166 |

The losers differ from the winner in two lines each, and were not committed. Without hedges, `Hedges.patienceNanos` returns `SURE_NANOS` and `WriteLinks.mayRepeat` is false.
To hedge always, a copy does not wait for the gateway, and the client lacks the test "where all are slow".

Without hedges, writes miss their 500 ms. The budget costs nothing here, since a hedge against a dead node brings no second copy, and so is free. On links at 45% of the need
([391](391-flow-control-of-writes.md)), batches from peers were 4 MB beside 47 MB from gateways. Hedging always was not run there.

The longest write after a lost gateway got worse. In four more losses it was 147 to 329 ms, against 142 to 175 before. The cause was not found.

## Sealing

Three triggers and two allowances became one rule, in `Progress`. A gateway's lateness is how far it is behind, plus half the time for which it has stood still. It trails if that is 280 ms and two rounds more than
for the middle one of the others, and three times as much. The rule is applied to hearing the cuts, among all gateways, and to getting batches stored, among those that write.

| What was tried | Result |
|---|---|
| The rule alone | On short links, with debts filling them, it sealed about 40 times in 35 s. Nothing is now sealed while another node makes results stale anyway. The next run had one seal. |
| No seal when all gateways are silent, and nothing else | Claims ran out while no gateway served (`WrongClocksTest`). The judge of downtime now asks whether any follows the cuts. |
| Judge only at cuts | A gateway that woke waited for the next idle cut for its new log. |
