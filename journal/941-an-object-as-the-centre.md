# An object as the centre

A region cannot answer for an earlier snapshot, and does not know where an object outside its box is. So no plan can start at the snapshot at which its centre moves. Regions know nothing of `of`.

## Standing

The gateway follows the centre at the ledger, as for `ids`, and moves an ordinary plan. Each move leaves a gap of a round or two, for which a stream in order waits.

| Option | Why not |
|---|---|
| Move at each report | With thousands of such queries some gap is always open, and progress would never get through. |
| Start a second plan, and switch once it is live | It doubles the placings, and gives up moving a part in place. |
| **Move in turns, 100 to 200 ms apart** | Chosen. The next turn waits until progress has passed the gaps of the last. |

A query is halted, and so stale, before a snapshot at which its centre could trail by 450 ms. A pause of the cuts of that length therefore places all such queries again.

At the full load, with 30,000 of the 240,000 nearest queries around objects, the servers took 11.3 cores against 11.2 for `rush`, and nothing was stale. That is one run each, and `rush` was profiled. Those 30,000 no longer moved by themselves.

## One-shot

It asks for the centre, and then for the centre and the result in one batch. To ask again until no centre has moved does not end for a large batch. So later tries reach farther, and the gateway measures anew from the true centre. The spare reach grows with each failure, and so a batch may have only 100 such queries.

With `aheadSeconds` it is unclear whether the centre travels too, and by road each move would grow a new tree. Both pairs are refused.
