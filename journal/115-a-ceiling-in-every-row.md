# A ceiling in every row

## The problem

With heaps of 1 GB, 9 million expired ids, 6 million keys or 60,000 objects with long tags killed a majority, and the first
two did so again after a restart. What would add to memory has to be refused, and all copies and replays must refuse alike.

## Options

| | Against it |
|---|---|
| Each node refuses by its own heap | Copies would differ. |
| The heap's use after a collection as the measure | It counts queries and old garbage, and the simulation has none. Not built. |
| A flag in each row, set once a node reports that it is full | It bounds nothing. A gateway holds 64 MB of rows, and a row of short tags took 25 times its size in a region. Not built alone. |
| A ceiling on the table's weight in each row | Two bytes a row, of about 60. The weights become part of the disk format. |

The ceiling was chosen. It is absolute, so an old one is as safe as a new one. A flag beside it refuses new ids earlier, which
leaves the rest for the claims and tags of the fleet that is there.

One ceiling serves all shards. With one for each, keys on a single object could grow one shard to the whole budget, and a
checkpoint needs a shard's size again. The price is that such an object is refused after some 90,000 keys on a 1 GB node.
The ceiling starts from the mean weight: from a high quantile, a few heavy shards would lift it for all the light ones.

## Wrong guesses

The test was three 1 GB nodes, and three writers who gave 200,000 objects 64 short tags of their own.

| The ceiling | Result |
|---|---|
| The present weight plus the free memory that nodes report | 196% of the budget, and 773 MB live. Hosts lagged, so the same free memory was handed out at each review. |
| The weight at the snapshot that a node's regions have reached | A node died. Regions that are lost or loading report next to nothing. |
| That, and at least the node's share of an estimate that the ledger makes from a sample of its labels | 540 MB live at most, also after a restart and with a node killed. |

We had first guessed that a set has about one label of its own. Counting every label as its own would instead refuse a
legitimate fleet with eight tags an object at a third of its real size.

## What is left

- A set that a shard already has weighs nothing, but each region keeps its own copy. Many fat sets that are spread over all
  regions afterwards show in the status and stop other growth, but are not refused themselves.
- In a large cluster, expired objects that all return at one place are not refused either.
- Rows that wait for a late host are not counted. With five nodes on an overloaded machine, the test above once left 870 MB live.
