# A late copy gets the table, not the log

## The problem

A copy that is new, damaged or was away has to catch up while the load goes on. The shared log mixes all shards, so to read one shard's past means to read them all.

## Options

These sizes are calculated from the full load, with the measured 59 bytes a row. Only the second option was built.

| | For one shard of 62,500 ids |
|---|---|
| Send the log from disk | 1.8 MB for each second missed, found among 38 times as much. A new copy needs a table anyway. |
| Send an image of the table | 6 MB, however long the copy was away |

Every object reports every 2 s, so the image is the smaller one after 3.3 s.

## The choice

Entries stay in memory for 2 s at most, and only until all replicas have applied them. Anything older takes an image, and so does a backup that has been [silent](15-losing-a-node.md) for less. The log on disk is read at a restart and never else.
An image is the same series of parts as a checkpoint, and the receiver saves it as its checkpoint before it uses it.

The image is a plain copy of the table's pages, made on the ledger's thread. `TableBenchmark` measured 0.8 to 1.5 ms for a shard, on a busy machine.
Copy-on-write was considered and not built: a cut changes about 300 records of a shard, spread over its 245 pages, so most pages would be copied in the next cut anyway.
The pause grows with the shard, and by calculation passes 5 ms at about 15 million objects.
